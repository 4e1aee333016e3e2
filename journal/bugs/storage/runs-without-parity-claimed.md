# `status` claimed runs that have no parity

**Found by** a model that tested 0.4.0 as an operator, and fixed by another.

**How it showed.** A run was recorded with `redundancy = false`, and the line was then removed. `status` said that runs survive any machine, and the hall's only run did not.

**Cause.** The coordinator left such runs out of what it says that the hall survives.

**Fix.** They count like any other, and a warning names them.

**Test.** `test_nothing_is_claimed_while_the_hall_has_a_run_without_redundancy`. The test after it holds the claim to nodes that were dropped from the file with no drain, which 0.4.0 forgot and the roster had already mended.

**Cost.** The warning stands until those runs are freed or deleted.
