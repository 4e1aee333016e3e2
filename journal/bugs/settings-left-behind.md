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

That is worse than settings that stay behind, so the fix was taken out, and **the bug is open**. Commits b7fcd528 and 6b38c380 have it.
The next try should take over only from the same class, and make a device wait for `reset` also if it has only remembered readings.

## Test

`test_a_finished_setting_follows_its_device_to_another_server`, an expected failure.
