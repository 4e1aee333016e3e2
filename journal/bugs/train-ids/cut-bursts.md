# Longer bursts and frames that were stored in part

A model that had not written the code found this by testing release 0.3.1.

## How it showed

The first burst of 6 frames in a run of 4 was "complete". Frames of 512 rows were stored as 256 when packet 64 was lost. The first train of the middle 256 rows was refused, with a warning of loss on the wire.

## Cause

A burst went on as soon as it had enough packets. More rows were seen only by the one packet just beyond the frame. The numbering of packets was learnt by failing a train.

## Fix

A burst goes on when another has the next frame number, or after 0.1 s of quiet. Any packets outside the frame count, beyond a single stray. A burst takes the numbering that its packets fit.

A repeated ID must then be told from a longer burst. An earlier attempt went by gaps in the arrivals, and failed under load. Timestamps decide now, and without them the memory cells.

## Tests

`tests/unit/sources/rows_test.cpp`, and `OneLongerBurstCostsNoOtherTrain`, which had asserted that the cut burst is stored.

## Cost

Each train of a UDP detector is saved and shown later, by a period or 0.1 s, whichever is shorter. Extra frames that are all lost, or held up for longer than that, are not seen.
