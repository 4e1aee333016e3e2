# Repair used up the room

A model found this by testing 0.3.1 on real processes, with three storage nodes whose disks were 60% full.

## It took the recording run's room

**How it showed.** One node was killed during a run. Ten seconds later, the repair of old runs filled the other two. The run was cut short, and its last trains were lost.

**Cause.** Repair and new trains drew on the same room, and the coordinator's margin for ending a run counts only that run's trains.

**Fix.** Each node keeps back from the repair of sealed ranges what the open runs have yet to store there (`bytes_to_come`). For a run with no end, or in a hall with an archive, that is a minute of beam.

**Test.** `RepairLeavesTheRecordingRunItsRoom` in `tests/sim/repair_room_test.cpp`.

**Cost.** If the room will not do for both, old runs stay without redundancy until the run has ended.
