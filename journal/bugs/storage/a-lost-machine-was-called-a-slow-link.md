# A storage machine that had gone was called a slow link

**Found** [at full size](../../full-size-0.7.0.md). A storage machine was cut off 18 s into a run. `status` called it unresponsive, but also a slow link until the run had finished. `run show` blamed that link for the late trains from 18 to 68 s.

**Cause.** The table keeps a node's limp while the node is away. The coordinator's warnings and delays took the table's word as it was.

**Fix.** They leave out a node to which the coordinator has no link. The table is as before, so no share moves differently.

**What is left.** A machine that falls silent can be found late twice before its link is given up, after about 2 s. The run then still notes a slow link for that time.

**Test.** `ASlowStorageNodeThatHasGoneIsNoLongerCalledSlow`, in `tests/sim/delays_test.cpp`. It failed with all five seeds before the fix.
