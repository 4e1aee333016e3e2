# A dark run put thresholds in the noise

**Found by** a model that tested release 0.4.0.

**How it showed.** A column of pixels that never switch gain gave up to 90 photons in the dark. So did a whole detector that was not switched for its dark runs of stages 1 and 2.

**Cause.** A threshold was the middle of two gain signals, however close they were.

**Fix.** Signals under 30 ADU or 6 RMS apart give no threshold, and a pixel with none, or with two that do not rise, is masked in that cell. The mask is derived whenever constants are stored, so it outlasts an import of pedestals and ends when the stage is measured again. A bad upper threshold costs only the later stages. A dark run in which most cells did not switch at all is not used.

**Test.** `test_agipd_thresholds.py`: the pixel that does not switch, the dark run that was not held in its stage, and the impossible imported threshold.

**What failed.** A model's review broke the first fix in two ways. One dead cell held up every dark run and `photons` run. And with stages 1 and 2 only 7 RMS apart, the sound dark run of stage 2 was rejected, so that the guess above stage 1 took stage 2 for stage 1. A guess now serves stage 0 alone.

**Not chosen.** Masking the pixel in all cells, as an imported NaN did: one bad cell in a thousand would mask 30% of the pixels at 352 cells. Dropping its pedestal would be undone by the next import.

**Cost.** If cells differ in their bad pixels, gains are stored for each cell, which is 277 MB for a whole AGIPD module. The two limits are chosen, and have not been tried on a real AGIPD.
