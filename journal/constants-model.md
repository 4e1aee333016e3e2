# A model of the constants

`tests/system/test_random_constants.py` does random imports, dark runs, choices and deletions on a real hall, and changes its cells, gain mode and wavelength.
`constants_model.py`, which a model wrote from the manual, says which constants are in use, what is refused, and what each pixel counts in a `photons` run, with `fetch --as photons` and with `open_run`.

Four seeds are run. `CONSTANTS_SEEDS=4:40` runs others. It covers a JUNGFRAU only, and no dark run with light.

Its one disagreement was the manual's: a cell with no constants for stage 0 gives no counts in the later stages either. The manual now says so.
