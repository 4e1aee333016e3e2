# Values that were asked for counted as reached

A model that had not written the code found these on real processes. `test_unreached_values.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| A ramp to 1000 V was stopped at 9, and a restart gave the hardware 1000 | A setting is stored as it is applied | An interruption stores what the driver then shows, or else the value from before the ramp |
| `save` stored a stopped move's target. `compare` passed in mid-move, and after a write had thrown | A value was marked only as its move ended, and `save` ignored the mark | It is marked from the start until it finishes, and `save` leaves it out |
| After a restart, an EPICS motor that had fallen short counted as at its `VAL` | The mark was only in memory | At rest and further than `RDBD` from `VAL`, it counts as at `RBV` |
| `restore` passed, though one of its writes had changed another value | It compared once | It compares the devices that it wrote again, up to eight times |
| A Python move began 1.5 s after its deadline | The check came before the last move's `finally` | It is repeated after it |
| A scan recorded a failed gauge's last value, and a former unit | `Signal` ignored the state, and kept the schema | It reads `None`, and asks again for each scan |

A `save` in mid-move now lacks that position, and says so. A restore takes one more reading of its devices.
Reading `None` was chosen over failing the step, since a disconnected PV already reads so.
