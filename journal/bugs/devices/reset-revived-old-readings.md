# After `reset`, the failed driver's readings were known again

A model that tested the clients found this. A gauge read 1e-9 and failed, and its chamber was vented. After `reset`, runs stored 1e-9 as known until the new driver's first reading.

## Cause

A new driver was given its settings anew, but the readings stayed as the last one had left them.

## Fix

They are unknown again, as at a restart. One that the device has ever remembered keeps its last value, and so does one that declares an initial value.

The first attempt gave those their initial value. A model that reviewed it had an oven at 400 K, declared with 293 as in the manual, and a run stored 293 as known after a `reset`.

## Test

`test_a_reset_revives_no_reading_that_was_not_remembered`.

## What is left

A reading with an initial value is known before its driver has published it. Making it unknown would break a driver that goes on from it, as the manual's heater does.
