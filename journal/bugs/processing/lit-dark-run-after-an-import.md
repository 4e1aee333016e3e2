# A lit dark run replaced imported pedestals

A model that had not written the code imported a JUNGFRAU's pedestals, and took a dark run under 100 photons a pixel. It took over with no warning, and 100 photons were then stored as 4.

The light had taken the pixels into stage 1. A later stage's noise was compared only with an earlier measurement, and an import has none.
Pedestals with no measured noise are now replaced only by frames with at most 25 ADU of it. These frames had 170. At nominal gain, the shot noise of 25 photons of 10 keV is 72 ADU.
The limit has not been tried on a real detector, and `constants use` overrules it.

Going by the header's `dynamic` would be exact, but a sender that leaves the field at zero says the same, and could then never renew a later stage.
An AGIPD has no such limit, since the operator names its stage.

The test is `tests/unit/catalog/lit_dark_test.cpp`.

The limit at first spared a stage that had no pedestals, since nothing was replaced. But wrong pedestals are worse than none: they let a `photons` run start. It now holds there too, and a detector's first dark run gets it as a warning.
