# A long run stopped all repair

A model found this while testing an unreleased fix, by which repair leaves the recording run its room.

**How it showed.** A run was to fill four fifths of the disks. A nearly empty node that had lost an earlier run of 20 trains did not get it back, and said that its disk was full. Release 0.3.1 repaired it.

**Cause.** Each node kept room for the most pieces that any node can get of a train, and as if there were always parity. With four modules on four nodes that is a third too much, and twice too much on two nodes without redundancy.

**Fix.** It keeps room for the mean share of the nodes that answer, or for its share in the run's table if that is more.

**Test.** `IsKeptFromRepairOnlyForTheNodesShareOfTheRun` in `tests/unit/storage/room_test.cpp`.
