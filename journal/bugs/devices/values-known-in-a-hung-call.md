# A hung driver's values stayed known for 3 s

A model that had not written the code found this on real processes. A driver hung in a call, and runs stored its last readings as known until its state became `UNKNOWN`.

## Cause

The server vouched for the present whatever its drivers were doing, and a run takes its values within 0.7 s.

## Fix

While a driver is in a call, its server vouches for the device only up to the driver's last sign of life: the call's start, or its last published value. A run waits for a short call, and stores the values as unknown during a long one. Devices that name their sources, as EPICS devices do, go by those instead.

Doubting every long call had been rejected earlier, since an instrument that is slow to answer each poll would be unknown for much of the time. So a poll or job may first take as long as the slowest of the last minute or two.

## Test

`test_no_train_has_a_value_from_before_a_call_that_hangs` and `test_an_instrument_that_is_always_slow_stays_known`.

## Cost, and what is left

Trains during a command that blocks for over half a second and publishes nothing have no values of that device, and nor have those of a driver's first slow poll.
`watch` and the history cannot be written backwards, so they show `UNKNOWN` after 3 s as before.
