# Two nodes' files on one disk

Models that had not written the code found these on real processes at 0.3.1. That release had withdrawn the promise of any one disk instead of keeping it.

| How it showed | Cause | Fix |
|---|---|---|
| After a sound disk was replaced as the manual says, one disk's loss destroyed saved trains | Turns go by a disk's place in the list, which shifts. Files moved to their new turn's disk, where a neighbour's already lay | A file moves by what is on the disks now |
| The same for every new run after a node was added | Nodes fixed their turns as they started | Turns follow `reload` |
| The same after a disk's fault, for good | Files that were rebuilt on a neighbour's disk stayed there | Each node lists its neighbours' folders about once a second, and moves files apart. That also mends what 0.3.1 left |
| A disk stayed `leaving` for ever | Files move only when they are sealed, and one with only unlisted pieces never was | Such a file is sealed as it is |
| A run that filled small disks was never sealed | Its last file went on from disk to disk, and none had room to join the parts | The last file's worth of a small disk counts as room only for the files that are on it |

The tests are in `tests/system/test_shared_disks.py`, which also changes nodes, hosts and disks in random order. `disk_tenure_test.cpp` tries every start of three nodes on four disks.
`test_several_disks.py` asserts the promise again.

## What was rejected

Both by reasoning; neither was built.

- Moving every file to the disk of its present turn needs no look at the neighbours. But one change of the list would move nearly all files, through states in which two nodes share a disk.
- Keeping a whole file's size free on every disk would also let every run be sealed, but would leave a disk of one file with no room at all.

When a disk is removed and a neighbour has two of the others, frames must not move before the neighbour has made way. It cannot see the need once it has finished with the leaving disk. So the ledger moves first, as a claim.

## Cost

After an upgrade or a disk's return, files move between a node's disks in the background. Each node rereads the run folders that have changed. On disks of fewer than 16 files, a run may end with up to a file's size unused on each.

## Open

Only sealed files move. [exposed-trains.md](exposed-trains.md) says what that means for the range that is being recorded.
