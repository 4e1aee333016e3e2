# A plugin's cells wrapped at 256

**Found by** a model that tested release 0.4.0.

**How it showed.** A source plugin named 352 cells. Frames of cells 256 to 351 were stored as cells 0 to 95, and counted with those cells' pedestals.

**Cause.** The SDK took the cell as 8 bits, and so did packed frames, pieces and the catalog. Cell 255 stood for none.

**Fix.** Cells go up to 1022 all the way. Packed frames and pieces had the spare bits, so neither grew, and old pieces read as before. The SDK takes 64 bits, and a higher cell fails its train with a cause.

**Test.** `test_source_plugins.py`: `test_a_frame_has_the_id_and_the_constants_of_a_high_cell` and `test_a_cell_that_no_frame_can_carry_fails_its_train`.

**Cost.** Source plugins must be rebuilt. An old one would go on cutting its cells to 8 bits, so it is refused.
