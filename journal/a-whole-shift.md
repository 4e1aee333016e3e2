# A whole shift in one run

Twelve hours at 2 kHz are 86 million trains. `bench/shift` records one module of 4 × 16 pixels at 10 kHz, so that they take 2.4 hours. It compares the last minute with the second, restarts all nodes, and reads the run.

## What grows

These runs were built at -O1, on 32 cores at a load of 40 to 80. Short files give the ranges of a long run in minutes: 86 million trains have 5,273. Each cell is the second window and then the last, summed over the role's nodes. No train was lost.

| Trains, ranges | Storage, cores | Control, cores | Storage, MB | Control with etcd, MB | Median delay, ms | Restart |
|---|---|---|---|---|---|---|
| 4.2 million, 257 | 0.19, 0.25 | 0.41, 0.42 | 252, 342 | 207, 251 | 67, 68 | 7.6 s |
| 2.4 million, 2,344 | 0.47, 0.64 | 0.58, 0.45 | 57, 92 | 165, 238 | 63, 73 | 4.3 s |
| 2.0 million, 3,907 | 0.59, 0.71 | 0.75, 0.81 | 48, 72 | 167, 218 | 66, 69 | 2.0 s |

- A profile of the coordinator showed it going through up to 4,096 ranges at each placement, to find those of dead nodes. It now does so only while a node is dead.
- Storage's CPU rose by 20% to 36% in all three, whatever the number of ranges. Its profile showed no function that goes through the run. The cause was not found.
- By the code, storage keeps the indexes of at most 96 sealed files. That probably explains its memory, but these runs are too short to show a plateau.
- The 99th percentile of delay was higher in each last window (0.37 to 0.65 s, 0.09 to 3.3 s, and 0.10 to 0.20 s). Others were using the disk, so that needs a quiet machine.

## Reading

| The run of 4.2 million trains | Seconds | Peak memory |
|---|---|---|
| `verify` | 2.6 | 89 MB |
| `fetch` | 33 | 218 MB |
| `open_run` and one frame, while it opened every file | 3.1 | 89 MB |

`fetch` takes 8 µs a train, which would be 11 minutes for the shift. That is far below the disk's speed, since these frames have only 124 bytes.

`open_run` opened a file of each range, which would have taken a minute. After the first 32 it now goes by the manifest, for each range that has all its trains and whose files have the right size.

## On disk

For 18 modules of 32 × 64 pixels, the disks hold 5.1% more than the compressed frames, besides parity. For the tiny frames above, a train adds 130 bytes.

## Ranges that end by time

With triggers far slower than configured, a range has a verdict for each train, and is not sealed until it is full. That was left. Builders name a piece's range by arithmetic, also while the control nodes are away. A range that the catalog ends early would make their keys wrong for trains that they have already stored.
