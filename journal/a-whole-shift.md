# A whole shift in one run

Twelve hours at 2 kHz are 86 million trains. `bench/shift` records them at a higher rate, with one module of tiny frames. It compares the last minute with the second, restarts all nodes, and reads the run.

## 86 million trains

One module of 1 × 2 pixels ran at 40 kHz for 36 minutes, with two builders, three storage nodes and `buffer_s = 2.5`. The build was Release, on 32 shared cores at a load of 25 to 125. It was run once, before the fixes below. A run of 6 minutes followed them.
Each cell is the second minute and then the last, summed over the role's nodes.

| | 86.4 million trains, before | 14.4 million, after |
|---|---|---|
| Storage, cores | 0.20, 0.43. In the sixth minute 0.27 | 0.13, 0.14 |
| Front-end, cores | 0.29, 0.41. In the sixth minute 0.34 | 0.27, 0.31 |
| Builders, cores | 0.17, 0.25 | 0.15, 0.19 |
| Control, cores | 0.39, 0.56 | 0.40, 0.47 |
| Storage, MB | 883, 1,176 | 306, 365 |
| Control with etcd, MB | 400, 602 | 375, 430 |
| Median delay; p99 (ms) | 44, 36; 886, 56 | 32, 32; 53, 51 |
| Lost trains | 692,918 | 0 |
| All nodes killed, until a run began | 1.3 s | 9.5 s |

**All roles' CPU moves together with the machine's load**, by up to 70% and in both directions. The front-end took 0.39 cores in the 15th minute and 0.29 in the 21st. So I read each role against the front-end. Builders and control nodes then stayed level, and storage rose from 0.68 to 1.03 of it. After the fixes it went from 0.47 to 0.46.

The control nodes' memory was level at 455 MB from the fourth minute to the twelfth. It rose in an overload, and stayed near 600 MB. Of the slow restart, 3 s went before two of the control nodes started their etcd. I did not find the rest, but it does not go with the length of the run.

The run found four bugs.

- **The scrub was what grew.** Earlier profiles had shown no function that goes through the run, because I looked for one in the recording. A call graph showed 38% of storage's CPU under `Scrubber::step`. The scrub rests 15 s between rounds, and each round is longer than the last. Its pace counted only the bytes of frames, but with tiny frames the work is in each train's rows of the indexes and the ledger. A train now counts as 2 kB at least.
- **Storage kept the indexes of 96 sealed files, whatever their size.** One of 65,536 trains takes megabytes. An index that has been idle for 10 s now counts as one file for each 2,048 trains. Files in use are exempt, or a `fetch` of many modules would load them again for each read.
- **The run could not be started with `--trains`.** The forecast of room charged each train a page of padding, which a block pays once. It asked for 239 GB on each node, and the three together needed 15. My first fix divided by the cell's length, and seed 347 of `--blocks` failed: blocks that are cut by time are shorter. The forecast now goes by the run's last blocks.
- **Shedding never ended.** At a load of 120 the front-end was starved for some seconds in the 14th and 16th minutes, which cost about 430,000 trains. It then lost up to 1,100 trains every 2.5 s for the remaining 20 minutes, although it kept up. [Work on overload](overload.md) had just found the same. With the front-end stopped for 95% of 14 s, the old program went on losing trains, and the new one lost none afterwards.

The aim that the last minute is within 20% of the second has not been shown at full length. That needs another run, on a quiet machine.

## Reading

The client had the changes below, and the hall did not. The disk writes 1.2 GB/s.

| The run of 86 million trains | Seconds | Peak memory (MB) |
|---|---|---|
| `verify`, of 15 GB | 26 | 45 |
| `fetch`, until its 11.5 GB of frame files are written | 105, 141 | 266 |
| `fetch --no-frames` of 76 million, which writes 22 GB | 182 | 69 |
| `open_run`, `len(trains)` and one frame | 2.1, 3.0 | 61 |

The disk had no room for the frames and the tables at once. The whole `fetch` of the 14.4 million took 52 s and 263 MB, at 118 MB/s. Its `open_run` took 0.6 s.

**`fetch` of such frames misses the aim of half the disk's speed by five times.** A train has 20 bytes of frames, 115 more in its module's file, and 291 in DA02. So the time goes by trains, at 3.6 µs each.

| One million trains, one run each | CPU-seconds |
|---|---|
| Before | 7.9, 8.0 |
| Rows made once and not twice, 4,096 at a time and not 32,768, and not sorted if they are in order | 5.5 |

Making the rows had taken twice as long as writing them. Now libhdf5's strings of variable length take 45% of DA02's time. Rows could share one stored string, but only by writing its reference past the library, and a user who edited one row would then damage the others. That was left.

`open_run` goes by the manifest for each range that has all its trains, after the first 32. It opens a file of each other range, and the long run had over 500 with lost trains. `trains` is a view of ranges of IDs, where a tuple would have taken 3.4 GB.

## Many ranges

Short files give the ranges of a long run in minutes. With 3,907, a profile of the coordinator showed it going through up to 4,096 ranges at each placement, to find those of dead nodes. It now does so only while a node is dead.

## On disk

For 18 modules of 32 × 64 pixels, the disks hold 5.1% more than the compressed frames, besides parity. With tiny frames, a train adds about 120 bytes.

## Ranges that end by time

With triggers far slower than configured, a range has a verdict for each train, and is not sealed until it is full. That was left. Builders name a piece's range by arithmetic, also while the control nodes are away. A range that the catalog ends early would make their keys wrong for trains that they have already stored.
