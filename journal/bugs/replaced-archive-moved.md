# A replaced archive that is moved is forgotten for freed runs (open)

A model that was testing the operator's tools found it.

**How it shows.** Freed runs are exported into a new archive, which is then mounted at another path. `fetch` and `verify` work, but `run delete` says that there may be no other copy.

**Cause, by reading.** The catalog has the export that was ordered by hand under its path, and not under the archive's ID. So it does not move with the archive, whose own entry lists no freed range.

No fix was tried. It would change the rules by which the catalog's stored log is replayed.

**Test.** `test_known_archive.py::test_a_freed_run_that_was_exported_to_a_new_archive_moves_with_it` is expected to fail.
