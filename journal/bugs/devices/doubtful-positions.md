# More values that counted as reached

A model that had not written the code found these on real processes, some with the real motor record. `test_doubtful_positions.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| `compare` passed for a stopped move, as the driver's `poll` read the setpoint back | The mark lasted only until the value was published again | It stays with the goal until the property goes on to another known value |
| It also passed after a restart, if the driver remembered its target | The mark was only in memory | A server that starts looks up, in its log of commands, how the last write of each remembered target ended. A replaced disk has no such log |
| After a `restore` whose EPICS write was not confirmed, a second one passed | EPICS writes got no such mark, and a reconnection cleared it | The same mark. The gateway lifts it if the IOC confirms the write late |
| `compare` passed while another EPICS client's move was on its way | Only a motor at rest was looked at | A moving motor's target is unknown |
| `save` replaced a position by the first value of a driver that had failed to start | It ignored the state | Targets are unknown in the states in which runs take them so. Settings are the server's, and stay |
| `restore` passed, though one write had changed another device's value | It looked again only at the devices that it had written, and took the last write's difference for rounding | It looks at all. A setting that was written beside other devices gets a second try before it counts as rounded |
| A user's `motor.stop()` let a Bluesky scan measure there and go on | Any caller's stop pardoned the move | Only a stop from the move's own plan does |

A restore that writes anything now reads all of its devices at least twice. After an EPICS write whose answer was lost with the connection, `save` leaves the value out until it is written again or changes.
