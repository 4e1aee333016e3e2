# Device values that a run lost although the device was in reach

Models that had not written the code found this by testing release 0.3.1.

## How it showed

Values were unknown, mostly with no warning: for a whole outage of two control nodes; for every train if the coordinator's clock was 1.5 s off; for whole files after a 2 s pause of the catalog; and for half a second before a reload that changed `record`.

## Cause

Only the coordinator wrote them, even with an empty memory after its restart, and by its own clock. A range waited 1 s for its values, outage or not. A reload dropped a table with its past.

## Fix

A control node that is too young for a train leaves it to an older one, for up to 20 s. All go by the hall's time. A range waits 30 s of a working catalog. A table keeps its past, and its old subscription until the new one has begun.

## Tests

`tests/system/test_recorded_values_kept.py`.

## Cost and what is left

For about 5 s after a control node starts, two nodes may propose the same values. If all control nodes die, the values of that time are still lost, since nobody else watches the devices.
