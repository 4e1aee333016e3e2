# A train held the halves of two bursts

A model found this on 0.4.0, testing real halls. It still showed after the redesign, because the builder compares modules with each other and all had the same fault.

**How it showed.** The timing feed gave the next ID in the middle of each burst. From the second run on, every train was complete, with the last frames of one trigger and the first of the next.

**Cause.** The sorter joined the frames of one ID by their numbers. Its guard for one stray frame needed an unbroken chain back to the first torn burst, and a pause broke that.

**Fix.** `is_torn` (`sources/burst.cpp`) judges each train by its timestamps. It is torn if the widest gap inside it is over twice the gap to a neighbour's frame, and that gap is as narrow as the train's own spacing, or under an eighth of a period if it has two frames.
The first version took any gap that a burst could have. A model that reviewed it lost every train with frames at 0 and 70 ms, at 10 Hz.

| Rejected | Against |
|---|---|
| A train that lasts nearly a period | Even frames do too, and a torn train at a faster rate does not |
| Any uneven spacing | A train may have two groups of frames |
| Cutting the bursts anew | Nothing says which of the two IDs is right |

**Tests.** `NoTrainIsStoredWhileTheIdChangesWithinEachBurst`, and `ATrainWhoseFramesComeInTwoGroupsIsKept` for the other side.

**Cost.** Such trains are not stored. A sender with no timestamps is not checked, and nor is a burst whose rest is under twice its spacing.
A sound train whose last frame lies as close to the next train's first sends the headers of a torn one, and is not stored either.
