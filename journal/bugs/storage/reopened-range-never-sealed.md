# A run that a merge had reopened never finished

The model that made [merges reopen trains](../catalog/merge-reopens-trains.md) saw this in its own test. No release has it.

**How it showed.** `run wait` and `verify` waited for ever. The reopened range had trains that two old disks had destroyed, or had been freed to an archive that the hall no longer had.

**Cause.** A reopened range must be sealed again, and a node said that it held its share only if it had every piece.

**Fix.** In a run that an outage or a merge has put in doubt, a node also says so if all nodes answer, and all that it lacks can be neither copied nor rebuilt.
The range is then like one that was damaged after it was sealed: the node promises nothing, removes nothing, warns, and tries again. `verify` names the archive that has freed trains.

**Tests.** `test_merged_ruins.py`.

**Rejected.** Letting only the clients stop waiting. A node that cannot seal a range counts as cut off, so later runs would have been placed around it.

**Cost.** Until the archive is configured again, `verify` counts such freed trains as unreadable. It also does while an archive takes longer than `patience_s` to free them. While a storage node is away, the run still waits for it.

**The checks.** The simulator had come to follow a reopening like a restore, so any verdict of any run could have vanished unnoticed. It now lets only that range's trains go, and only those lost to an outage.
