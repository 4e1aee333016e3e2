# After `reset`, the failed driver's readings were known again

A model that tested the clients found this. A gauge read 1e-9 and failed, and its chamber was vented. After `reset`, runs stored 1e-9 as known until the new driver's first reading.

## Cause

A new driver was given its settings anew, but the readings stayed as the last one had left them.

## Fix

They go back to their initial values, as at a restart. One that the device has ever remembered keeps its last value.

## Test

`test_a_reset_revives_no_reading_that_was_not_remembered`.

## Cost

A driver that counts on from a reading must `remember` it to find it after a `reset`.
