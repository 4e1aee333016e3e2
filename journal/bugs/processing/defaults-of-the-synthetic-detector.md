# The synthetic detector's defaults decided for a real one

**Found by** a model, reading the manual's warnings.

**How it showed.** With a replay or a plugin, a `photons` run started with 66 ADU a photon, no gain stages and a guessed ceiling. `--keep hits` dropped frames by 0.7 photons and 1.3%. The files for DIALS had an orientation and a pixel size that nobody had given.

**Cause.** Neither the configuration nor a tuning remembered whether a value had been stated.

**Fix.** Both do now, and a run notes what was unstated as it began.
- A run that counts photons or drops frames is refused, with all that is missing in one message. Nominal gains do not count, nor do thresholds that were tuned for the synthetic detector.
- Such a run waits for a tuning that was given just before it. Its first trains used to get the older one.
- `fetch --as photons` and the files for crystallography take a lossless run's missing keys from today's configuration, or say which to state.
- A refined geometry's bad regions, `no_index` and `mask_edge_pixels` are masked. A `mask_file` or an incomplete bad region is named in a warning. Refusing those stopped dark and raw runs too, as a model found (`test_a_mask_that_cannot_be_used_stops_no_run`).
- A later geometry file gives a run its pixel size only if its `res` agrees with `pixel_mm`. At first the default passed unchecked (`test_a_later_geometry_file_gives_a_run_no_default_pixel_size`).
- A geometry file that came after the run no longer adds its `coffset` to the run's own distance.

**Tests.** `tests/system/processing/test_stated_keys.py`, and two in `test_geometry.py`.

**Wrong guess.** Refusing to count a lossless run for good looked safe. But the lack of a key would then again have decided something for good.

**Cost.** Users state up to three keys, and tune once. A run with no gain at all gives no calibrated stream. Runs of earlier releases did not note what was unstated, so they are read as before.
