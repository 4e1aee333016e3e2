# Ranges that could not be rebuilt held up those that could

**Found by** a model that tested 0.4.0 on real processes, and fixed by another.

**How it showed.** After a node's loss, a new run waited for its repair behind forty ranges of an old one without parity. A second loss destroyed it.

**Cause.** Eight ranges move at a time, the worst first. One that cannot be rebuilt moves too, so that its loss is recorded, and keeps its place for as long as its nodes wait for the missing pieces.

**Fix.** Ranges that have lost more nodes than their layout covers have eight places of their own, and are looked at last.

**Test.** `RangesThatCannotBeRebuiltHoldUpNoOther` in the simulator.

**Left open.** A range that is hopeless for damage which the coordinator does not know of still takes a place, for a minute at most.

**Cost.** Sixteen ranges may be moving at once.
