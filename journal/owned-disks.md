# Each disk has one owner

This replaces the turns and lending of `several-disks.md` and `shared-disks.md`.

## The problem

The storage nodes of one machine took turns at its disks, range by range, and lent each other a disk when one failed. Each node worked that out alone, from its own
view of which disks were well. So a failed, full or slow disk put two nodes' open files on one disk, and the loss of that disk then cost more than parity covers.
A second mechanism listed every neighbour's folder on every disk each second, for ever, to move sealed files apart again.

## Who owns a disk

| Option | Result |
|---|---|
| A function of the sorted list of disks | Replacing `a` by `d` shifts every disk to another node, so all data moves. During a rolling restart two nodes own one disk |
| In the catalog | A node must know its disks before it can read its copy of the catalog |
| One label in `DISK/` | Several processes write one file. It also needs `DISK` itself to be writable, where `DISK/NODE` was enough |
| **A numbered claim in each node's own folder, and the highest wins** | Chosen. No file has two writers, a node that is down can be taken from, and one that has left the machine owns nothing |

A node whose only disk fails does not take one from a node that has two. That would be lending again, and a hang of two seconds would set terabytes moving.
The price is that the node stores nothing until the disk is replaced, and that a machine with two nodes and two disks cannot record with redundancy meanwhile.

## Moving what 0.4.0 left

Its layout is safe as it lies: in each range a disk has one node's files. But the disk that a node now owns has, in most ranges, another node's only copies. The moves form cycles.

| Rule for removing a copied file | What the simulator finds |
|---|---|
| At once, as a leaving disk's files always were | One disk costs two nodes |
| Once the files on the node's own disk have been copied too | Two disks cost three nodes. With a repair in between, one costs two |
| **Once that holds for every disk that those copies are on, and so on** | Nothing |

The first two are planted bugs in `tests/disk_sim`, and fail within 30 seeds. The third passed 100,000. I first designed the second, and saw the flaw only on counting for two lost disks.

A barrier in the catalog would do the same: a new version of the placement, which each node holds once it has copied. It would spare listing other nodes' folders.
But it would tie a matter of one machine to all nodes of the hall, and the listing is needed anyway for a disk that changes hands under an open range.
Other nodes' folders are now listed only by a node that has strays, and on a node's own disks once for each new file, where they are empty.

Repair during a move was the hard part. A new piece must go to the disk that the node is counted on for, which is the stray's until the cycle is copied and its own afterwards.
And adding to a copy opens it, which to the others looks like a copy that is not yet whole, so that they would go back to disks that are no longer theirs. Hence the third rule in `disk_owners.h`.

## What else it gave

A node notes which disks have none of its files. So after a power cut that takes one disk, only its owner cannot testify, and the run closes. Before, every node of the machine lacked a disk.

## What is left

A loss before the move has ended needed a fourth rule: see `bugs/storage/repair-waited-for-the-move.md`.
`tests/disk_sim` runs the real decisions, but its own account of how `DiskArray` acts on them. The real steps are covered by `test_stored_disks.py`.
