# Repair waited for a dead node, on disks that nodes had shared

**Found by** a model, as the rest of [an earlier bug](repair-waited-for-the-move.md).

**How it showed.** A machine with too few disks got more, and lost a node before the files had moved. A node with no file of a range could then never take its share of it.

**Cause.** Each disk had files of both the dead node and a keeper, so none became clear or vacant.

**Fix.** The node works out where the living nodes' files will end up. If that leaves it no place either, it writes to its own disks.

**Tests.** `tests/disk_sim` runs each seed on shared disks too, and the planted bug `futile_wait` shows that it notices.

**Rejected.** To give up waiting after some time. That would also break the invariant where a move is only slow.

**Cost.** Such a range may go on sharing a disk until the dead node's files are gone. `status` claims no disk meanwhile.
