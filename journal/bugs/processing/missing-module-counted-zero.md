# A missing module was read as 0 photons

**Found by** a model that tested release 0.4.0.

**How it showed.** From a folder with only module 1 of a `photons` run, `open_run` gave 0 for trains that lack that module.

**Cause.** A train with none of the fetched modules was filled with 0, whatever the run stored.

**Fix.** Counts are filled with 65535.

**Test.** `test_a_missing_modules_counts_are_unknown`.
