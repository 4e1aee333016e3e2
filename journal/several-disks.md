# Several disks for a storage node

A storage node had one disk, so a disk's fault was a node's fault, and one disk's speed was the node's. With several, one that fails, hangs or fills should cost only its share.

## What the table names

| Option | Why not, or why |
|---|---|
| A target is a disk: tables, layouts and placements name disks | Not built, so not measured. Sets hold 64 targets, and 32 nodes of 4 disks need 128. A node's disks also share its link and fail together, so credits, health and parity would each have to group them again |
| **The table names nodes, and `src/drivers/disks` spreads files beneath `Shelf`** | Chosen. To the node, a lost disk is some lost files, which repair already brings back. Builders and the catalog know nothing of disks |

When one of 4 disks died during a run in `test_several_disks.py`, the node rebuilt 1,374,496 bytes of the 1,377,180 that it had written there.
[measurements.md](measurements.md#several-disks) has the speed. The simulator replaces `Shelf`, so it sees none of this code: only unit and system tests do.

## Within a node

These choices were not measured against others.

- **A sealed file lies whole on one disk**, so h5py reads it there. The price is that one disk must be fast enough for one module.
- **An open file may go on on another disk** when its own is full or slow. Sealing joins the parts where the fewest bytes must be copied, and removes the others only once the whole is durable.
- **A new file goes to the disk that would write it soonest**, and of equals to the roomiest.
- **A hang is judged by the other disks, not by a clock**: another passes five probes during one of its own. So a pause of the process, or of all disks, puts none out.
- **Each call to a disk has a thread of its own**, and owns what it uses, so the caller can walk away from a disk that hangs.
- **A disk's label is checked before and after each call**, so nothing counts that went to a bare mount point.
- **Sealing and removing refuse if a disk has come or gone since the listing** on which they were decided.
- **A node that lacks a disk does not testify that a train was lost.** An interrupted run stays open instead.

## The catalog's copies

On one machine, every copy of the catalog may be on the disk of `data_dir`. So each disk gets a copy every few seconds.

Wrong guess: that a copy a few seconds old is always good enough, since pieces prove the last verdicts. The pieces of a freed range are gone. When `data_dir` was lost just after
a range was freed for the archive, 5 trains that had been shown complete became lost, and the run never finished. A node now renews the copies before it frees a range.
It does not for `run delete`, which would copy the catalog for each range of the run.

## Machines

Parity counts machines unless one has most of the nodes, since the few others would then need a whole copy of the beam.

At first only the layout knew. The forecast and the table still counted nodes, and builders added the missing parity to the table's. On four machines of two nodes, with disks of 60 MB on one and 20 MB on the others,
`status` promised 275 trains and the run had 189. On two unequal machines, `verify` found a train unprotected just after the run. Both now count failure groups: in the first hall, with shorter files, 193 trains were promised and 199 recorded.

## Nodes that share disks

Nodes on one machine take turns at its disks, so that in each range a disk has one node's files. But a file that must move, or is rebuilt, goes to a neighbour's disk if need be, and nothing moves it back.
`status` first said that such a hall survives any one disk, which held only until the first fault. It now says "not always". To say more, nodes would have to move such files back, and report those that they have not.
