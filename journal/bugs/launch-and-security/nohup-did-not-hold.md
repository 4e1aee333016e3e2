# `up` stopped the hall at a hang-up, even under `nohup`

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** Logging out stopped every node in the middle of a run.

**Cause.** `up` blocks its signals and takes them from the queue. A blocked signal is queued even if it is ignored.

**Fix.** SIGHUP is blocked only if it was not ignored at the start. It costs nothing.

**Test.** `test_up_under_nohup_outlasts_a_hang_up`.
