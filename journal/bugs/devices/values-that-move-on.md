# Settings that their drivers publish as well

A model that checked the fixes in `unfinished-settings.md` and `doubtful-positions.md` found that they had caused these. `test_values_that_move_on.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| A ramp from 100 V was stopped, and the driver's `off` published 0. A later `reset` gave the hardware 100 | The value from before the ramp was kept until the next write had finished | It is dropped once the setting shows a known value other than the halted goal |
| A restart completed a stopped ramp, if its setter began by publishing the goal | That counted as a first step | A step differs from the goal |
| `restore` moved a motor five times and ended as unknown, as its position and another device's setting were read back with noise | Each was written again in the pass after the other | A rounded value that changes with no write to its device is written once more, and then left |

So `restore` misses a change by another device's write if the value is rounded by its hardware, and is changed in that way twice.
Accepting only noise that leaves a value no farther off was not chosen: among many devices, some would be farther off in every pass.
