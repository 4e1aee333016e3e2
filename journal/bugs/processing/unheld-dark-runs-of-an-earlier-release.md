# An AGIPD's unheld dark runs of 0.4.0 outlasted the upgrade

**Found by** a model that tested upgrades.

**How it showed.** Under 0.4.0 the dark runs of stages 1 and 2 were taken in stage 0, or swapped. After the upgrade, two of three good dark runs were refused, and a `photons` run stored 500 photons as 768 or 22, unmasked.

**Cause.** 0.4.0 put a threshold midway between any two levels. Those thresholds passed as measured, and their levels judged the next dark run.

**Fix.** A renewal drops each old threshold whose levels rise by under 30 ADU. If most levels of a cell do not rise so, its old levels judge no dark run, since any of them may be the wrong one. Until a renewal, such a cell's constants fit no frame of a new run (`has_baseless_thresholds`). Runs of earlier releases read back as before. Files of new runs have the attribute `checks_thresholds`, by which `open_run` tells them apart.

**Also.** Stages 0 and 2 are compared while no threshold lies between them. An unheld dark run of stage 2 had been used, and the good one of stage 1 then refused. And `open_run` took the constants that a dark run renews for its own, and failed with an HDF5 error when asked for calibrated frames.

**Test.** `thresholds_test.cpp` has five kinds of unheld constants in the old form, and good dark runs in every order. `test_agipd_thresholds.py`: `test_a_dark_run_of_stage_2_is_judged_by_stage_0_alone` and `test_a_dark_run_that_renews_constants_has_no_calibrated_frames`.

**Wrong guesses.** Measuring the old thresholds again is not enough: the bad levels still refuse the good dark runs, and builders use constants without decoding them. Forgetting the levels would take a dead cell's thresholds off the list, and refuse `photons` runs with sound constants. Doubting levels only beside a measured threshold missed those of 0.5.0 with an unheld stage 2 and no stage 1, which then refused two good dark runs.

**What is left.** The catalog does not know the levels, so a `photons` run with such constants is not refused. Single pixels that did not switch under 0.4.0 are masked only from the first renewal on.
A model that reviewed the fix saw two more costs. If only stages 1 and 2 lie close, stage 0 loses its counts too, though they were right. And the synthetic AGIPD cannot be held in a later stage, so only `constants use`, with a dark run from before the unheld ones, brings its counts back.

**Cost.** One attribute. With old constants, 61 pixels of each frame's cell are looked at.
