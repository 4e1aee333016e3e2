# Control nodes that heard only part of the hall

Models that had not written the code found this by testing release 0.3.1.

## How it showed

With the control nodes cut off from the rest for 13 s, 105 of 190 trains were called lost, although storage had all their pieces. One control node that heard no builder or front-end did the same during a short stall of storage.

## Cause

The coordinator took silence for proof that nobody had a train, and asked for storage's word only after an outage. It stepped back only if it heard no storage.

## Fix

With no front-end heard, a train is in doubt as after an outage. A control node that hears no front-end or no builder lets one that does coordinate.

## Tests

`tests/sim/requests_test.cpp`.

## Cost and what is left

If all front-ends and two storage nodes are down, trains wait for their verdicts. Control nodes that hear only storage still adopt trains without their results.
