# One write blocked all devices of an IOC

A model that had not written the code found this, on real processes of 0.3.1. The IOC had frozen for 40 s during a long write, and the PV was then written again.

## Cause

libca cancels a pending write when it finds the connection unresponsive, but the IOC still holds it, and blocks the connection at the channel's next write.

## Fix

Such a channel is closed and opened again once the IOC answers, which makes the IOC let go of the write.

## Tests

`test_a_write_that_outlasts_a_freeze_does_not_block_its_ioc`.

## Cost, and what was tried

The gateway then no longer knows that the earlier processing goes on, as after its own restart, so the second write is sent.
