# Sealing pieces where they lie

## The problem

[On separate machines](full-size-after-encoding-once.md), sealing ended 39 to 74 s after the last verdict. The aim is one W, the time that a train needs to enter a builder, which was 3.2 s.

A module has at most six files in a range, each of consecutive trains. So parked pieces had to be gathered first. `simulate_full_hall --silences` now makes builders park as they did there.
It showed a second cost, which I had not expected and which is the larger one. Gathering can give a node three modules of one train. That train then needs more rows of parity, and computing those reads all of it.
In the worst row below, storage moved as many bytes as the run has.

## The options

| | Files on storage | Outcome |
|---|---|---|
| Gather, then seal | As the manual says | The old way: `alternatives/storage/gather-before-sealing.patch` |
| Gather during the run, on many nodes | The same | Tried, as ranges of 32 trains in place of 256. The links that cause parking have no time to spare |
| An HDF5 file wherever pieces lie | A module's files interleave | Not built. The manual says that they are in train order |
| **Seal where they lie, and gather afterwards** | Not HDF5 at first, and then as the manual says | Kept |

These have 24 modules, 48 builders and 24 storage nodes, 256 trains and a load of 70%. Each is one seed. Times are from the last verdict, in W.

| Silences a second; parkings | Gather first | During the run | Where they lie: sealed; gathered | Moved, of the saved bytes |
|---|---|---|---|---|
| 40; 449 | 0.61 | | 0.02; 0.76 | 0.02 |
| 100, and two nodes at a third of their speed; 1,675 | 19.1 | 8.1 | 0.01; 25.2 | 0.66, or 0.32 during the run |
| 200; 2,661 | 26.0 | | 0.03; 30.3 | 0.97 |

**The bytes still move, and a little later than before.** What changed is that no dark run, `fetch` or export waits for them, and that they yield to the next run's beam.

## How it fits

A placement names its *scattered* modules beside their homes. The second placement is the first without that list, so it is an ordinary move, with the same proofs before anything is deleted.
The homes are chosen at once, because the verdicts leave the catalog when the range is sealed.

The price is that a scattered module has no `.h5` file on storage at first. Scripts read those after `run wait`, so that still waits for the gathering, and takes longer than before. So modules are left scattered only if that spares the busiest link a quarter of `storage_memory_gb`, which is 0.5 GB by default.
My first rule also wanted room for eight ranges on every node. The separate machines have 24 GB, so it would never have applied there. A node now needs twice the room for what it gathers.

## Lost nodes

A lost node's pieces are still rebuilt before the run finishes, since a finished run has its full protection. Each rebuild reads a whole train, so the floor is one W for as many trains as the hall has nodes.
With two of 24 nodes lost after 64 trains, about 72 trains are read, and the floor is 3.3 W. These are two seeds:

| | Sealed (W) |
|---|---|
| Before | 6.7, 6.3 |
| With the builders' new timeouts, and with repair at full speed from the last verdict on, and not 2 s later | 7.1, 6.5 |
| And two rebuilds on order for each helper | 6.3, 6.2 |
| And the heirs of the lost modules rebuild nothing | 7.2, 7.2. Taken out: fewer helpers needed a fourth round |

A train's lost parity is now made with its lost modules, and not by a second read. With all that, and two of 56 nodes lost after 100 of 330 trains, three seeds took 2.6, 2.8 and 3.6 W. Before, they took 2.3, 3.3 and 4.4.
The gain is within the spread of the seeds.

**That misses the aim by far.** A helper's read takes 1.4 W when all read at once, and the two heirs finish last. Only rebuilding while the range is still open could get near one W, and at 80% load there is time for one train in four.

My first form spread a lost node's pieces over many nodes too. With 56 modules, sealing then took 4.8 W in place of 3.9, and the pieces had to move a second time. They now go straight to their homes.

## What is left

Homes are chosen with no regard for parity. Homes that never put a third module on a node would save most of the gathering's bytes.
