# Repair and the move to a node's own disks waited for each other

**Found by** a model that tested the upgrade from 0.4.0 as an operator. Another model fixed it. Known issue 3.29 was the same fault, with a dead neighbour.

**How it showed.** Four nodes had four disks, and one disk was lost before the files had moved. Over half of the trains stayed unprotected, although three nodes had sound disks with room.

**Cause.** The node that had no disk left could not move its strays, and had to keep them until the range had settled on the others. The node whose files had been on the lost disk
could write only to a clear disk of its own, and those strays kept that from becoming clear. The disks knew nothing of placements, so they kept a whole disk for a node that no longer counted.

**Fix.** Each pass of repair tells the disks which nodes are to keep the range. A keeper with nowhere to write takes a disk that counts only for other nodes (rule 4 in `disk_owners.h`).
Its files there are strays like any others, and move on by the first three rules. No rule for removing a file has changed.

| Rejected | Why |
|---|---|
| Overlook the strays of a node that is no keeper | Other strays would be removed before the new placement is whole, so that one disk would count for two nodes of the old one |
| Write to the node's own disk anyway | Another keeper's only copies may be there, so the new placement would settle with two nodes on one disk |

**Tests.** `test_faults_in_the_move.py`, and `OpenRange.IsRebuiltOnADiskThatHasChangedHands…` for a dead former owner. `tests/disk_sim` runs each seed again with a node that dies or loses its disks,
and checks the invariant for both placements. Two planted bugs show that it notices the old wait, and a disk that is taken from a keeper.

**Cost.** What is rebuilt on another node's disk is written twice. While a dead node's strays remain, so do both copies.

**What is left.** A disk is not vacant if it has the only copies of a keeper too. So a node still waited on [disks that had been shared](repair-on-shared-disks.md).
The look at the disks and the first write are two steps, where the simulator has one. If the strays' node removes them just in between, two keepers share that disk until the new files are sealed, which copies them.
