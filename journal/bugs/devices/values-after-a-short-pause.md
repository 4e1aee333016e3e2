# Trains after a short pause had older device values

A model that had not written the code found this on real processes, also of 0.3.1. A UDP detector with timestamps paused for 0.45 s at 100 Hz. About 19 trains after each pause had their right trigger time,
but the device values of 0.45 s earlier, stored as known. At 10 Hz, 6 trains had them in 8 pauses of 0.58 s.

## Cause

A pause of under 0.7 s is not announced. `Timekeeper::sure_until` went by when the newest train was heard, so it leapt over the pause with the first train after it.
`ReadingsWriter` then took the values of all trains that the old timing placed before that moment, while the new timing was still on its way to the catalog.

## Fix

Front-ends report the train with which each pause ended. While the catalog lacks one of those, `sure_until` stays before that train.

## Test

`tests/unit/control/short_pause_test.cpp`. The fix came with other work on pauses, so the test was written afterwards. It fails with that condition taken out.

## Cost

The values of those trains wait for one more entry of the log. A source with no timestamps had the fault until [times were measured](../../triggers.md).
