# A full node kept trains and constants unprotected

**Found by** a model that tested 0.4.0 on real processes, and fixed by another.

**How it showed.** One node's disk was full, and another node was lost. Half of a run's trains, or one module's constants, never got their redundancy back, although other nodes were almost empty.

**Cause.** The full node stayed in the placement. The layout counts every node of that when it deals out parity and constants, so some fell to the full one, which refused them for ever.

**Fix.** If a full node still owes its share 5 s after the others have taken what they can, it is left out of the placement. The rest must be able to protect the range as well, and have the room.

**Test.** `AFullNodeKeepsNeitherTrainsNorConstantsUnprotected` in the simulator.

**Rejected.** To teach the layout which nodes are full. That moves less, but placements that are stored must keep their meaning, so it needs a second layout rule.

**Cost.** The full node's share of such a range is copied too, and fewer nodes need more parity.
