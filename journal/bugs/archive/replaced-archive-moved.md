# A replaced archive that was moved was forgotten for freed runs

A model that was testing the operator's tools found it, and another fixed it.

**How it showed.** Freed runs were exported into a new archive, which was then mounted at another path. `fetch` and `verify` worked, but `run delete` said that there might be no other copy.

**Cause.** The catalog has an export that was ordered by hand under its path, so it does not move with the archive. `run delete` looked only where the catalog said.

**Fix.** For a run with freed trains it also reads the run's folder in today's archive, as `fetch` and `verify` do. The proof is the same: every byte of a whole export.
The catalog is unchanged, so `run show` still lists the former paths.

**A wrong guess** was that the new archive has an entry of its own for the run, which only is not complete. A run that is wholly freed gets none.

**Cost.** Up to 5 s more for deleting a freed run while the archive hangs under a path that the catalog does not have.

**Test.** `test_a_freed_run_that_was_exported_to_a_new_archive_moves_with_it`.
