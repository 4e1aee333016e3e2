# Old readings were stored as known

A model that had not written the code found three ways to this on real processes of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| A server got SIGTERM, and one driver took 6 s to close. Another's last reading was stored as known all that time | Polls ended first, while the publisher's heartbeats went on vouching for the present | Every device becomes `UNKNOWN` before the polls end, and stays so whatever `close` assigns. Runs, `watch` and the history all have that state |
| An IOC's link stalled for 0.3 s while a PV changed. Trains of the stall had the old value | A silence under 350 ms raised no doubt, and the change was stamped with its arrival. The first event of a backlog also counted as a sign of life | A change that ends a silence of over 200 ms is marked late, as after a pause of the server. After such a silence only a probe's answer vouches again |
| A driver hung just after a slow step, and stayed `ON` for good | The flag that it was blocked was cleared only by a job behind the hung one | The rewrite of the server had mended it: setting the state clears the flag. It lacked a test |

## Tests

`tests/system/devices/test_vouched_values.py`, `tests/system/epics/test_epics_stalls.py` and `RecordedProperty.IsUnknownDuringAShortSilenceThatAChangeEnds`.

## Cost, and what is left

After a short stall, a PV that changed is unknown for up to 0.4 s more than the stall. An IOC is probed every 0.1 s, so a stall under 0.2 s can still pass unseen.
The history gives such a change the time of its arrival, since it cannot be written backwards.
The first seconds of a call that hangs are in `values-known-in-a-hung-call.md`.
