# An AGIPD's masks depended on the order of dark runs and imports

**Found by** a model that tested release 0.5.0, as two bugs.

**How it showed.** Pixels that were rightly masked after a dark run of stage 1 were counted again after routine dark runs of the other stages, or after an import of true thresholds. 300 photons were then stored as 406 or 724.

**Cause.** Only the verdict was kept, as a placeholder in the threshold. The next dark run made it anew from its own RMS alone, and an import overwrote it and forgot the gain signals.

**Fix.** Constants keep the measurements: each stage's gain signal, the step that its RMS asks for, and whether the pedestals and thresholds in use rest on them. One rule in `thresholds.cpp` gives the verdict whenever constants are stored: a threshold, measured or imported, holds only if the dark frames on both sides lie clear of it. A pixel that an earlier release masked for its RMS stays masked until both stages are measured again.

**Test.** `test_agipd_thresholds.py`: the imported thresholds and the noisy gain signal. `test_random_constants.py` takes dark runs with faulty pixels and imports in random order against a model. `thresholds_test.cpp` has the old constants.

**Wrong guesses.** Dropping the pedestal at the import cannot be undone by better thresholds, and would drop imported pedestals too. Holding every old gain signal against new thresholds would refuse the import that the manual advises when the signals have moved, so three that lie apart are taken as proof of their stages.

**Cost.** 138 MB more for an AGIPD module of 352 cells, and 92 MB more while an imported threshold is overruled. A pixel whose dark run of stage 1 contradicts its imported lower threshold now loses stage 0 too. What 0.5.0 had already forgotten cannot be recovered without new dark runs.

**A hole in the fix.** For older constants it first asked for a step of 1 ADU more than a masked pixel had. A model that tested it saw drift unmask a third of those. No step is enough now, until both stages are measured again.
