# Results that an outage of the control nodes lost

Models that had not written the code found this by testing release 0.3.1.

## How it showed

Trains were complete but had no hits or intensities, for good, in three cases: their builder restarted while the control nodes were down; over 20,000 verdicts waited at one builder; the control nodes heard only storage.

## Cause

A train's results are in its verdict, and only the builder's memory had that. The coordinator then adopted the train from its pieces, which have no results. In the third case it did so although the builders were at work.

## Fix

Front-ends already passed on slow verdicts. They are now given each one, and keep it until the catalog has it. The limit goes by memory. Storage says whether it is linked to a builder, and a coordinator that hears no builder or front-end then leaves the trains alone.

Storing results with the pieces would also cover a power cut, but needs a new format of storage files. Trains that have no verdict by then were never called saved.

## Tests

`tests/sim/cut_off_control_test.cpp`. Its first version cut storage off from the builders too, and so failed with or without the fix.

## Cost

In an outage, a builder or front-end can use up to 1 GiB more. Afterwards, verdicts may be proposed twice. Results are still lost if a builder dies in the first 0.3 s of the outage, if the front-end dies too, or beyond the limit: 280,000 trains of 352 frames at each builder.
