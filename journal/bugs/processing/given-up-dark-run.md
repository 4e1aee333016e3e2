# A dark run that was given up never gave constants

A model that had not written the code noted this as a lead, and another showed it on a real hall.

**How it showed.** After `recover --give-up`, the run gave no constants even with all nodes back, and said that no train was saved.

**Cause.** Constants must never change, so they wait while a run may still gain trains. Nothing ever ended that state.

**Fix.** Once every storage node has said that it has no more, the coordinator makes the run's end and its given-up verdicts final. Until then the run says what it waits for.

**Test.** `test_a_dark_run_that_was_given_up_gives_constants_once_all_nodes_are_back`.

**Cost.** A flag in two commands. If a node has an unreadable file of a range beyond the one that follows the run's end, the run still gives none.
