# New runs depended on `data_dir`, while `status` claimed any disk

**Found by** a model that tested 0.4.0 as an operator, and fixed by another.

**How it showed.** A hall with a dark run got its first `disks`, and recorded an `offset` run on them. When the disk of `data_dir` died, all copies of that run's constants went with it.

**Cause.** Whatever was in `data_dir` stayed there, and the count of ranges that share a disk left that folder out.

**Fix.** Constants move to the node's disks, like files on a disk that has left the list. Trains stay, and count as sharing a disk if another node has files of their range on the same file system.

**Test.** The last in `test_first_disks.py`.

**What the first fix broke,** as a reviewing model showed. With fewer disks than nodes, it could put all copies of old constants on one disk. They then stayed there, and are now [in both places](constants-beside-shared-disks.md). No disk is claimed in such a hall.
A write-protected dark run made its nodes count as failed, and is now only copied.

**Rejected.** To move the trains too. That could fill the new disks under a run, and nobody has asked for it.

**Cost.** No disk is claimed while earlier runs are in a shared `data_dir`. Each node lists that folder from time to time, for at most a twentieth of the time if it takes under half a second.
