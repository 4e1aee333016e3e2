# A pixel that overshot in the dark run of stage 1 got wrong counts

**Found by** a model, reading `thresholds.cpp` (known issue 1.39). Another reproduced it.

**How it showed.** A column of an AGIPD sat in stage 2 during the dark run of stage 1. Where those pixels were later in stage 1, about half were counted as if in stage 0.

**Cause.** The lower threshold was put midway between stage 0 and what was really stage 2, which is about where stage 1 lies. The dark run of stage 2 cost the pixel its later stages, but left that threshold.

**Fix.** A measured lower threshold stays midway only where the upper one shows that the level of stage 1 lies below stage 2. Elsewhere it lies a quarter of the way up, and at most as high as a guess. It is derived whenever constants are stored, so the order of dark runs does not matter.

**Not chosen.** Masking the pixel: a detector whose stages 1 and 2 lie close would lose stage 0 too.

**Cost.** Constants keep both sets of thresholds while any differ, which is 92 MB for a module of 352 cells. Constants that are already stored keep their thresholds until they are renewed.

**Test.** `test_a_pixel_that_overshoots_in_the_dark_run_of_stage_1_counts_only_stage_0`.
