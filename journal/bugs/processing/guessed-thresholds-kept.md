# An import kept an AGIPD's guessed thresholds

**Found by** a model that tested release 0.4.0.

**How it showed.** After a dark run in stage 0, pedestals of all stages were imported with no thresholds. Pixels with 5,000 photons were stored as about 1,600.

**Cause.** The dark run leaves a guess above stage 0, and 65535 above stage 1. Nothing told these from real thresholds, and the catalog did not know of thresholds at all.

**Fix.** Each threshold of each cell is absent, guessed, measured or imported (`StageArrays::threshold_origin`). The correction counts a stage only if real thresholds lead to it, so old runs read with such constants give unknown too. Real thresholds are parts in the catalog. A `photons` run needs them, and so does an import of pedestals.

**Test.** `test_agipd_thresholds.py`: `test_a_guessed_threshold_does_not_serve_imported_pedestals`, and random orders against a model.

**Not chosen.** Dropping the guess. A dark run of stage 0 alone would then give no live results.

**What failed.** Release 0.4.0 listed no thresholds, so the first fix refused `photons` runs after an upgrade. They are now inferred from its pedestals (`OldThresholds`). Where that release had kept a guess, such a run stores the later stages as unknown until the constants are renewed.

**Cost.** Stage 1 is not counted until stage 2 has had its dark run.
