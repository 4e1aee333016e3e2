# An import kept an AGIPD's guessed thresholds

**Found by** a model that tested release 0.4.0.

**How it showed.** After a dark run in stage 0, pedestals of all stages were imported with no thresholds. Pixels with 5,000 photons were stored as about 1,600.

**Cause.** The dark run leaves a guess above stage 0, and 65535 above stage 1. Nothing told these from real thresholds, and the catalog did not know of thresholds at all.

**Fix.** Each threshold of each cell is absent, guessed, measured or imported (`StageArrays::threshold_origin`). The correction counts a stage only if real thresholds lead to it, so old runs read with such constants give unknown too. Real thresholds are parts in the catalog. A `photons` run needs them, and so does an import of pedestals.

**Test.** `test_agipd_thresholds.py`: `test_a_guessed_threshold_does_not_serve_imported_pedestals`, and random orders against a model.

**Not chosen.** Dropping the guess. A dark run of stage 0 alone would then give no live results.

**Cost.** An AGIPD's constants from an earlier release list no thresholds, so `photons` runs are refused until the next dark run or import.
