# A copy of the archive hid the runs that it lacked

**Found by** a model that tested 0.4.0 as an operator, and fixed by another.

**How it showed.** The archive was copied with its label, one more run was freed, and `archive.dir` was set to the copy. That run was said to be in a folder that never existed, and `fetch` failed.

**Cause.** A label at a new path was taken for a move, and the old path was forgotten.

**Fix.** An export keeps its former paths. `run show` names them, `fetch` and `export` read from them, and `verify` says which must be kept.

**Test.** `test_a_run_that_the_archives_copy_lacks_is_found_where_the_archive_was`.

**Later.** `status` did not warn, since a run that the new path lacks may have gone to tape. But then the old path lacks it too. So each exporter now compares the two manifests of each moved run, once, and `status` names those with more trains in the old place.
The same test shows it. A former path that is mounted only later is not looked at until the node restarts.
