# A replay joined two recorded trains

A model found this on 0.4.0, testing real halls. One train of a fetched run lacked a module. Played again, nearly every train was complete and had its modules from different recorded trains.

**Cause.** Each front-end looped over its own number of images, and never read `image/trainId`.

**Fix.** Where that dataset lies beside the images, a module plays only the trains of which every module has as many images.
Playing the gap as a missing module was rejected: a run that kept only hits has trains of any length, and a module's own file does not say how many frames it lacks.

**Test.** `test_modules_play_only_the_trains_that_all_of_them_have`.

**Cost.** Partial trains are not played, and each front-end's machine needs all modules' files. Files with no train IDs are played as before.
