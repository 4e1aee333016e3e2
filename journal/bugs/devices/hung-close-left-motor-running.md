# One driver's hung `close` left another's motor running

A model that had not written the code found this on real processes. At SIGTERM a gauge's `close` hung, and a moving stage of the same program was never halted.

## Cause

Drivers were closed one after another, on one thread.

## Fix

They are closed side by side, on an executor that adds threads as they block. The log names those that the server waits for.

## Test

`test_a_close_that_hangs_keeps_no_other_from_closing` in `test_device_truth.py`.

## Cost, and what was rejected

Drivers that share a line may now be in `close` at once, as they may in any other method.
The wait has no limit, so such a program still needs SIGKILL. A limit would cut short a `close` that ramps a supply down, which the server cannot tell from a hang.
