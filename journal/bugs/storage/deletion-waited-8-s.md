# `run delete` waited 8 s for the control nodes

A model that was testing the manual's claims found it (known issue 3.55).

**How it showed.** With the control nodes paused for 5 s, the run was deleted, although the manual says that the command exits 3 after 3 s.

**Cause.** It first read the run's summary, with the patience of a read.

**Fix.** That read has the patience of a change.

**Test.** `test_a_deletion_waits_only_3_s_for_the_control_nodes`.

**Cost.** None.
