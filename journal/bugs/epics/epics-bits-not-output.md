# EPICS writes finished although nothing was output

A model that had not written the code found this with a real IOC. Writes to a bit of an `mbboDirect` finished while the record was simulated or awaited its scan. So did writes to a `longout` whose `OOPT`, or a `dfanout` whose `SELN`, held the value back.

The gateway checked a record's output only for its field `VAL`, and knew neither option. It now checks a bit as it does its word, and ends the other two as `unknown`.

`tests/system/epics/test_epics_outputs.py` shows each.

With `OOPT` at "Transition To Non-zero" every write is `unknown`. On an IOC whose `longout` has no `OOPT`, a device's first write to one waits 1.5 s for that field.
