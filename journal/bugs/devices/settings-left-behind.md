# A device that moved to another server lost its finished settings

A model that had not written the code found this by reading the manual, which only advised a `settings save`. Changing `device_servers` or a table's `server` started drivers with their classes' first values. Moving a device back gave it the values from before it left.

## Cause

Settings, and the control nodes' copies of them, were kept by server, and a server read only its own.

## A fix that was undone

Before it started devices, a server listed all copies, and took over that of a device which another server had copied last. A model that reviewed this gave hardware values that nobody had asked for, in three ways:

| Way | Result | Mended? |
|---|---|---|
| An old control disk comes back | A finished 10 V became 500 V | Yes, by counting each device's changes of server |
| The device had moved under 0.4.0 | It got its old settings and lock at the upgrade | The same |
| A simulated motor stood in for a real one of the same name | The real one came up `ON` with the simulator's position, and a move to 4 drove it to −35 | No |

That is worse than settings that stay behind, so that fix was taken out for 0.5.0.

## Fix

A device's values now carry its class and the number of its changes of server. A server takes over the newest values of the same class, where a simulated class differs from any other of its name. So a stand-in and the real device each keep their own.
The device then waits for `reset`, also if it has only remembered readings, since even the same class may have driven other hardware. So does one whose class has changed on one server, and one whose remembered readings come from a copy after a disk's loss.

## Test

`tests/system/devices/test_handovers.py`.

## Cost, and what is left

A server lists the names of all copies as it starts. Values pass only by way of the control nodes, so those that were "on one disk only" stay behind. So do those of 0.5.0, until their server has started once with the new release.
