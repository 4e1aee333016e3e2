# Repair used up the room

A model found this by testing 0.3.1 on real processes, with three storage nodes whose disks were 60% full.

## It took the recording run's room

**How it showed.** One node was killed during a run. Ten seconds later, the repair of old runs filled the other two. The run was cut short, and its last trains were lost.

**Cause.** Repair and new trains drew on the same room, and the coordinator's margin for ending a run counts only that run's trains.

**Fix.** Each node keeps back from the repair of sealed ranges what the open runs have yet to store there (`bytes_to_come`). For a run with no end, or in a hall with an archive, that is a minute of beam.

**Test.** `RepairLeavesTheRecordingRunItsRoom` in `tests/sim/repair_room_test.cpp`.

**Cost.** If the room will not do for both, old runs stay without redundancy until the run has ended.

## A replaced disk was never refilled

**How it showed.** A node was back with an empty disk after 20 s. Half of the runs stayed without redundancy, while that disk was two thirds empty. With an intact disk, the other two stayed full, so no run could start.

| Cause | Fix |
|---|---|
| A range did not go back to its former nodes if one of them was full, although that needs no room | It does |
| A new coordinator does not know the former nodes, and took the pieces to be where the unfinished placement wanted them | When a full node owes pieces and another has room, it asks storage where they are (`piece_finder.h`) |
| What the others had rebuilt stayed with them | A node with over twice their room takes its share back (`evening_out.h`) |

**Tests.** The others in `tests/sim/repair_room_test.cpp`.

**Rejected.** To keep the former placement in the catalog would not have helped a hall that 0.3.1 has left in this state.

**Cost.** A node that returns late to a crowded hall now causes data to move, as background work.
