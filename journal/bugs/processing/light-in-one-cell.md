# Light in one cell passed for a dark run

**Found by** a model that tested release 0.4.0.

**How it showed.** With one pulse a train and the shutter open, a dark run of 352 cells took over. That pulse's 10 photons were then stored as 7.5.

**Cause.** Noise was judged over all cells together, where 351 dark ones hid the lit one.

**Fix.** The catalog also keeps the noise of each cell that is over 1.5 times as noisy as the quietest. Each is compared with the same cell of the constants in use.

**Test.** `test_light_in_one_cell_of_many_shows_beside_a_cell_that_is_always_noisy`.

**Not chosen.** Comparing the noisiest cells: one that is always noisy would hide light in any other. Keeping every cell's noise would add 22 kB to the catalog for each dark run of 16 modules.

**What failed.** The first fix took a cell that was never measured by itself to have the module's noise, so a detector with one noisy cell had every dark run rejected after a short one. The quietest cell is now listed too, which shows that cells were measured. Without it, the limit is half a photon.
