# Python's `fetch` did not say that a run was still recording

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** A folder with a quarter of the trains looked like a whole run to EXtra-data.

**Cause.** Only the command worded that note.

**Fix.** Python warns too. It costs nothing.

**Test.** `test_a_fetch_from_python_warns_that_the_run_is_still_recording`.
