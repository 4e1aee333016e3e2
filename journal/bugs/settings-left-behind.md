# A device that moved to another server lost its finished settings

A model that had not written the code found this by reading the manual, which only advised a `settings save`. Changing `device_servers` or a table's `server` started drivers with their classes' first values. Moving a device back gave it the values from before it left.

## Cause

Settings, and the control nodes' copies of them, were kept by server, and a server read only its own.

## Fix

Before it starts devices, a server lists the names of all copies, with etcd's revisions. If another server copied a device last, it takes that copy over. A device's values count how often they have so passed on, and a copy with a lower count than the server's own is ignored.
The values count as from a copy that may be old, since the other server may have had later ones. So a driver of real hardware waits for `reset`.

The first version only noted which revision it had taken. A model that reviewed it made an old control disk overwrite newer settings. It also showed that a device which had moved under 0.4.0 got its old settings and lock at the upgrade. The count mends both, since copies of 0.4.0 have none and are not taken.

## Tests

`test_settings_and_positions_follow_a_device_to_another_server_and_back` in `test_moved_devices.py`, by a restart and by a reload. Two more there have the old control disk, and a copy with no count.

## Cost, and what was rejected

Each device with kept values has one more key in etcd. Each start, and each reload that adds devices, reads all the names, a thousand to a request. Looking only when a server's own list has changed would miss a device that left and came back while that server was down.
The old server's mark that its copy is whole would spare the `reset`, but that server usually starts a new life first, which replaces the mark.
