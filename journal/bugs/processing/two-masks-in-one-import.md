# An import of two masks kept only the last

**Found by** a model that tested release 0.4.0.

**How it showed.** `constants import beamstop.h5 pedestals.h5` left the beam stop unmasked, since the second file had a mask too.

**Cause.** Each file replaced the mask in turn.

**Fix.** The masks of one command are joined first.

**Test.** `test_the_masks_of_one_import_all_hold`.
