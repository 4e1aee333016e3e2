# A pulse picker that was open at every trigger was stored as closed

A model that had not written the code found this with a UDP detector, and no fault.

## Cause

The recorder kept only a property's last change in each twentieth of a period. A real detector's triggers do not lie on that grid, so a change just before a trigger was dropped if another followed just after it.

## Fix

If the triggers are not known beforehand, every change is kept. A property with over 2,400 of them counts towards the 256 MB that arrays already had. Beyond that the oldest past is shed, and is unknown rather than wrong.

## Tests

`test_a_real_detectors_trains_have_the_last_change_before_their_triggers` in `test_vouched_values.py`, and `Timeline.KeepsEveryChangeForUnforeseenTriggersUntilItHasToShedThem`.

## Cost, and what was rejected

Control nodes and streams hold about 50 bytes for each change of two minutes, within that limit. At 100,000 recorded changes a second, values outlast an outage of the catalog of about 50 s instead of two minutes.
Marking crowded stretches as unknown was rejected: a reading of 1 kHz would hardly ever have been known.
