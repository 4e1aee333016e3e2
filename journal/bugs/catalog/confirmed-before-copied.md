# Commands were confirmed before any copy of the catalog had them

Models that read the history of the promises found that this had been written into them instead of being fixed. If a power cut also destroyed the control nodes' disks, a start, stop, edit or deletion of the last quarter second was forgotten.
With `disks` and a lost `data_dir` it was the last 2 s, since only a timer renewed the disks' copies, and a whole finished run could vanish from the list.

A client that has changed the catalog, or waited for a run, now asks a control node to see that storage has copied it. That node asks the storage nodes, which answer once their own folder and their `disks` have the change.
More than half of those that work must answer, so one slow disk delays nobody in a hall of three or more. A storage node also renews the disks' copies before it acknowledges a new run's first piece.
`test_confirmed_changes.py` shows it.

Not chosen: to hold every entry back from clients until it is copied. That would add two fsyncs and a round of reports to each train's time to saved, and a verdict can be made again from the pieces, which a deletion cannot.
Going by the nodes' reports instead of asking would have added up to 400 ms to each command.

**Cost.** Each such command waits for one more fsync, and with `disks` for a copy of the catalog on each. A disk that hangs can delay it by 3 s.

**Left open.** While no storage node answers, a command is confirmed on the control nodes' word alone. Refusing `run stop` then would be worse.
