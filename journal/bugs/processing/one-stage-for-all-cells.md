# Pedestals with no cell axis missed some cells

A model that had not written the code took a JUNGFRAU's dark run in cells 0 to 3, and imported stage 0's pedestals with no cell axis. Cell 15 then had no counts, as `constants show` said.

An import that lacks a stage is copied into the cells that the constants have room for. A JUNGFRAU's now get room for all 16 first, which can make them that much larger.
An AGIPD's get room for its 352, which is 277 MB a module, as after a dark run of full trains. So do constants that stood for all cells when a dark run renews some.
Frames larger than an AGIPD's 512 × 128 are of no module whose cells are known, and are not widened.
The test is `tests/unit/processing/stage_renewal_test.cpp`.

The same model saw that, without gain stages, only a dark run's first 32 trains are used. That is unchanged, and the manual now says so.
