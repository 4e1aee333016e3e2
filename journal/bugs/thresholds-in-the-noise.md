# A dark run put thresholds in the noise

**Found by** a model that tested release 0.4.0.

**How it showed.** A column of pixels that never switch gain gave up to 90 photons in the dark. So did a whole detector that was not switched for its dark runs of stages 1 and 2.

**Cause.** A threshold was the middle of two gain signals, however close they were.

**Fix.** Signals under 50 ADU or 8 RMS apart give no threshold, and a pixel with none, or with two that do not rise, is masked in that cell. The mask is derived whenever constants are stored, so it outlasts an import of pedestals and ends when the stage is measured again. A dark run in which that holds for most of a cell, or that imported thresholds put in another stage, is not used.

**Test.** `test_agipd_thresholds.py`: the pixel that does not switch, the dark run that was not held in its stage, and the impossible imported threshold.

**Not chosen.** Masking the pixel in all cells, as an imported NaN did: one bad cell in a thousand would mask 30% of the pixels at 352 cells. Dropping its pedestal would be undone by the next import.

**Cost.** If cells differ in their bad pixels, gains are stored for each cell, which is 277 MB for a whole AGIPD module. The two limits are chosen, and have not been tried on a real AGIPD.
