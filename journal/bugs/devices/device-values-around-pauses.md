# Old device values and wrong times around a detector's pauses

A model that had not written the code found both on real processes, the first in a soak.
The tests are `Pauses` in `tests/unit/control/short_pause_test.cpp`, and `tests/unit/frontend/gated_triggers_test.cpp`.

## A front-end that went away as a pause began

The first 5 to 24 trains after a pause of 6 s had device values from before it. Control nodes sampled the devices up to the present, less the silence in the last report.
The report of a front-end that is cut off or paused goes on showing a short silence, and with no front-end there was no limit at all.

A train now gets values only once a front-end has reported it, or it has a verdict. I first meant to add the report's age to its silence.
That would have missed a paused front-end, whose own count of the silence stands still.

## Short pauses that followed each other quickly

At 100 Hz, with a pause of 0.1 s after every 5 trains, 449 trains in 30 s had trigger times that were 0.1 s off. Some had old device values.
Front-ends remembered only pauses that added up to 0.25 s, held back only the trains after the last one, and the catalog was corrected once in 0.2 s.

Pauses that the timestamps show are now remembered once they add up to 40 ms, and the last 128 instead of 16. A train waits for the pause before it, and the coordinator proposes each as soon as the last is in the log.
That costs up to 25 log entries and anchors a second while it lasts, and 3 kB in each report. Shorter pauses in quick succession can still leave a time 40 ms off.
