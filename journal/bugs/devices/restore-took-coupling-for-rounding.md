# A restore left a coupled position wrong, and said that it was done

A model that had not written the code found this on a real IOC. A monochromator's energy also set an undulator's gap. `settings restore --move` exited with 0, and the gap was not at its saved value.

## Cause

After each pass the restore read everything back, but took any difference in a device's last-written target for the hardware's rounding. A setting got one more try, which a chain of three devices used up.

## Fix

A difference counts as rounding only if a write with no other beside it left the value so, which is read back at once. Values get two tries side by side, and are then written one at a time.
One that later drifts twice, and stays within ten times its rounding, is taken for a noisy readback. Any other is written again, and after ten passes reported as `unknown`.

## Tests

`tests/system/devices/test_coupled_restores.py`: a chain of four axes, with and without rounding, and two that exclude each other.

## Cost, and what was rejected

A value that the hardware rounds is written up to three times, the last time alone, so thousands of them take minutes. A model that reviewed it measured 32 s instead of 1 s for 30 axes that each stop a little off. Its idea, to accept an error that is small beside the travel, would hide a slightly detuned gap.
A fixed tolerance was rejected, since the client does not know how coarse a device is. So was "stop when no value comes right any more": an energy that is rounded is rewritten in each pass, and spoils the gap each time.
