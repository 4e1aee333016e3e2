# Control nodes that heard only part of the hall

Models that had not written the code found this by testing release 0.3.1.

## How it showed

With the control nodes cut off from the rest for 13 s, 105 of 190 trains were called lost, although storage had all their pieces. One control node that heard no builder or front-end did the same during a short stall of storage.

## Cause

The coordinator took silence for proof that nobody had a train, and asked for storage's word only after an outage. It stepped back only if it heard no storage.

## Fix

While a builder is silent, and so are all front-ends or most storage nodes, a train is in doubt as after an outage. A control node that hears no front-end or no builder lets one that does coordinate.

The first fix asked only whether any front-end was heard. Another model showed two faults in that. With one front-end on the control nodes' side of the cut, 102 of 190 stored trains were still called lost. And without redundancy, a dead front-end kept a run open for a drained node that was switched off, although every builder said that it had no such train.

A third model cut the hall so that the control nodes kept a front-end and half of storage, and about 100 of 190 stored trains were called lost. The test is now whether the silent nodes could store a train by themselves: a builder, a front-end and enough storage nodes, none of them drained.

## Tests

`tests/sim/requests_test.cpp`, `tests/sim/cut_off_control_test.cpp` and `tests/system/test_silent_front_ends.py`.

## Cost

Nodes that are dead look like nodes that are cut off. So if such a set is down, trains that nobody holds wait for their verdicts until it is back, or an operator gives them up.
