# A dark run masked every pixel, and every hit was dropped as blank

**Found by** a model that tested release 0.5.0.

**How it showed.** The first of 20 trains of an AGIPD's dark run of stage 1 was still in stage 0. The run was used with no warning, and `--keep spots` and `--keep hits` then kept 0 of 20 hits.

**Cause.** A pixel was masked under 6 RMS, but a dark run was refused only under 3, and only if most cells failed. A frame with no good pixel had no spots and no lit pixels, and so was blank.

**Fix.** A dark run is judged by what it does to each cell. It is not used if most pixels lose a stage in most cells, or in one cell that had pedestals of that stage. A frame in which the constants mask most pixels of a module is unmeasured, and so is kept.

**Test.** `test_agipd_thresholds.py`: the dark run that would mask most pixels, the one that spoils an imported cell, and the frame that is not called blank.

**Not chosen.** Counting the user's own mask: masking a dead module would make a run keep every frame. Refusing a first dark run for one failed cell: a dead cell would hold up all others.

**Cost.** About 60 pixels' constants are read for each frame, and all of them in a blind cell. The frames of a dead cell are kept until an imported mask covers it. A cell that dies needs one `constants use`.
