# Light went unnoticed in an AGIPD's first dark run of a later stage

**Found by** a model that read the code of release 0.5.0.

**How it showed.** With 500 photons a pixel in one cell, the run was used, and their mean became the pedestal.

**Cause.** With no earlier noise to compare, only a JUNGFRAU had a limit.

**Fix.** An AGIPD has the same 25 ADU, in each cell with 8 frames or more. The storage node applies it as it makes the constants.

**Test.** `test_light_in_the_first_dark_run_of_a_later_stage_is_noticed`.

**Not chosen.** Removing the exception from the catalog's rule. That rule also judges stored dark runs, so an upgrade could have changed which one is in use.

**Cost.** A cell that is always this noisy needs one `constants use` for each stage. Light with less shot noise still passes. The limit has not been tried on a real AGIPD.
