# Four faults of Python drivers and subscribers

A model that had not written the code found this, on real processes of 0.3.1. A refused command exited with 1 but had ended a ramp. A state stayed `MOVING`. One slow poll kept all drivers from closing. Ctrl-C took changes from a subscription with no `gap`.

## Cause

- A method that yields ends the one before it, before it has run a line.
- The runner read the published state, which is `UNKNOWN` after 3 s in one call.
- Drivers were closed only if all had returned within a second.
- Python raises `KeyboardInterrupt` as a call returns, and drops the result.

## Fix

- Such a refusal is now `unknown`, and says that it has ended the earlier command.
- A driver's own calls read the true state.
- Each driver that has returned is closed, and the others get 3 s.
- Events pass from the stream to the reader within built-in iterators, where no signal handler runs.

## Tests

The last four tests of `tests/system/test_device_truth.py`.

## Cost, and what was tried

Running the new method first would spare the ramp, but let the old method's `finally` undo what the new one has started. A plain method that checks and then returns the generator has neither fault.
