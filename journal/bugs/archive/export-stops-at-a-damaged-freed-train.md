# One damaged train in the archive stops the export of a freed run

**Found by** a model that was testing the operator's tools, on real processes. It is open.

**How it showed.** Two bytes of one frame changed in the archive's only copy. `export` exited with 1 and named that train, but its folder had only 80 of 400 pieces. `fetch` gave 399.

**Cause.** An exporter allows only the gaps that the catalog knows of, and the catalog knows nothing of damage in an archive. So the job throws, and the client withdraws the whole export.

**Not attempted.** Allowing any gap in a freed range would make an archive that is only unmounted look like lost data. The gaps must come from the reading, and reach the client with their cause, for which the catalog has no field. A new archive takes only whole files, so it needs a way to pass over a range as well.

**Test.** `test_an_export_gets_all_but_a_freed_train_that_is_damaged_in_the_archive` is expected to fail. It passes with `fetch` in the place of `export`.
