# One old folder that hung kept new runs out of the archive

**Found by** a model that tested 0.4.0 as an operator, and fixed by another.

**How it showed.** An archived run's folder stopped answering. No part of the next `offset` run was archived.

**Cause.** To link the run's constants, the exporter read the manifests of all other runs, with no time limit.

**Fix.** It searches from the newest run back, and gives up after 10 s, as a fetch does. The constants are then written anew.

**Test.** `test_an_old_runs_folder_that_hangs_keeps_no_new_run_out_of_the_archive`.

**Cost.** Only the newest run with the same constants is tried, so a damaged file there costs one more copy of them.
