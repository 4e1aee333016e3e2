# Pedestals with no cell axis missed some cells

A model that had not written the code took a JUNGFRAU's dark run in cells 0 to 3, and imported stage 0's pedestals with no cell axis. Cell 15 then had no counts, as `constants show` said.

An import that lacks a stage is copied into the cells that the constants have room for. A JUNGFRAU's now get room for all 16 first, which can make them that much larger.
Other detectors have no fixed number of cells, so such an import still reaches only the cells up to the highest that had pedestals.
The test is `tests/unit/processing/stage_renewal_test.cpp`.

The same model saw that, without gain stages, only a dark run's first 32 trains are used. That is unchanged, and the manual now says so.
