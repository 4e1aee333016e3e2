# Settings whose write did not finish

A model that had not written the code found these on real processes. `test_unfinished_settings.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| `gain = 10; offset = 2` succeeded, with setters that yield, and a restart brought back the old gain. 0.3.1 did not | Every interruption stored the value from before, to keep a restart from completing a ramp | Only a stop, a failure, the driver's own interruption or a new write of that setting does |
| A ramp to 1000 V tripped at 20, and `reset` gave the hardware 1000 | Only the stored value was taken back, and the new driver read the published one | `reset` publishes the stored value first |
| SIGTERM ended a ramp at 5 V, and the restart gave the hardware 1000 | Closing a device did not end its write | It stores the step that the driver showed |
| A run had 0, 1000, 2, 3 V | The server published the goal over the driver's first step | It keeps the goal back until the write finishes |

## Not fixed

If the driver publishes no step, the server cannot tell a ramp from a value that the hardware has taken and that is settling. After a later command or the server's end it keeps the new value, as 0.3.1 did, since a setting must survive once it is applied. A restart then completes such a ramp. [setting-states.md](../../setting-states.md) replaces all of this.
Making an assignment wait for the end was not chosen: scripts that start a ramp and go on would block.
