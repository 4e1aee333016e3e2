# Renewing some cells of an AGIPD dropped the others' thresholds

**Found by** a model that tested release 0.4.0.

**How it showed.** With thresholds imported for all cells, a dark run was taken in cells 0 to 3. A `photons` run in cells 4 and 6 then stored every pixel as unknown.

**Cause.** The thresholds were widened to only the dark run's cells. That had been mended for modules of an AGIPD's size. Its kin remained: an import of few cells dropped the thresholds of higher ones, and cells that a dark run added got 65535, which put every pixel in stage 0.

**Fix.** An import replaces only its own cells. A cell with no thresholds has no constants, and a `photons` run in it is refused.

**Test.** `StageRenewal.ImportedThresholdsLeaveThoseOfOtherCellsAndAreNotTakenForThem` and `ADarkRunOfSomeCellsLeavesTheThresholdsOfTheOthers`.
