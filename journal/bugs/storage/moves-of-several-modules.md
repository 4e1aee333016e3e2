# Nodes with several modules had no room for their moves

**Found by** the simulator. With more modules than storage nodes, and nodes that kept pausing as the disks filled, a run could stay unsealed.

**Cause.** The coordinator ends a run once the open range's moves no longer fit. The reserve for the trains that come after that is for one module, and a node may have many.

**Fix.** The trial placement leaves room for those trains' pieces of the node's further modules.

**Test.** `CrowdedNodes` in `tests/sim/full_disks_test.cpp`. Before, 2 of 312 seeds failed, and now 1 of 1,000.

**Still open.** In that seed, 478, pauses leave 18 modules on two or three of six nodes for many seconds. Counting the moves that earlier ranges still owe did not help, and was dropped. Such a run has all its trains, can be fetched and deleted, and is sealed once there is room.

**Cost.** A run whose nodes keep pausing near the end ends a little sooner.
