# Where the time goes after encoding once

All runs were on 32-core AMD EPYC virtual machines with AVX2 and no other work, over TCP on loopback, to memory. Each cell has three runs in order. CPU is in CPU-seconds for each GB of input, without the senders.
The first run on a new machine pays for untouched memory. **Nothing here was run on separate machines, on a real disk, or with AVX-512.**

## The intake by itself

`bench/udp`, one module of measured frames, `offset`, 10 s, pixels not checked. f0080956 and d88036fa ran in turn. That machine's host took its cores away for up to 218 s in one round, so the CPU says nothing, and some senders were too slow.

| Rate | Lost with 0.6.0 | With the larger socket and priority |
|---|---|---|
| 1,000 Hz | 6, 0, 1,708 | 0, 0, 0 |
| 2,000 Hz | 247, 173, 140 | 0, 0 (sent at 1,797 Hz), 0 |
| 2,600 Hz | 272, 2,365, 1,096 | 0 (at 2,478 Hz), **3,616**, 0 (at 2,154 Hz) |

## With encoding once

f0080956 and 988a15ec ran in turn. The second also has the faster correction and the codes by segment. Pixels were not checked.

| | `offset`, 2,000 Hz: 0.6.0 | Now | `photons`, 2,600 Hz: 0.6.0 | Now | The hall, 7.38 GB/s: 0.6.0 | Now |
|---|---|---|---|---|---|---|
| Lost | 162, 150, 138 | 0, 0, 0 | 236, 205, 91 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| p99 (s) | 1.39, 0.44, 0.39 | 0.29, 0.26, 0.28 | 0.58, 0.57, 1.18 | 0.37, 0.28, 0.33 | 2.38, 0.63, 0.70 | 0.38, 0.37, 0.39 |
| **CPU** | 9.68, 4.53, 4.47 | 4.28, 3.92, 4.10 | 3.08, 3.04, 3.40 | 2.21, 2.12, 2.24 | 2.68, 1.65, 1.79 | **2.03, 2.10, 2.08** |
| Intake, median | 0.22 | 0.24 | 0.20 | 0.19 | | |
| Front-ends | 0.60 | 1.11 | 0.57 | 0.93 | 0.33 | 1.03 |
| Builders | 1.95 | 0.93 | 1.55 | 0.30 | 0.90 | 0.40 |
| Storage | 1.46 | 1.51 | 0.49 | 0.49 | 0.51 | 0.58 |
| Control | 0.31 | 0.32 | 0.27 | 0.27 | 0.05 | 0.07 |
| Memory (GB) | 11.1 | 11.7 | 15.1 | 15.2 | 59 | 52 |

We had expected two thirds of the CPU for the hall, and half for the JUNGFRAU. Only `photons` comes near.

**The hall got dearer.** Front-ends and builders together went from 1.23 to 1.43. It was not profiled. By reading, three things changed for its frames:

- They are copied into slots and encoded later on another core, where packing took them from the cache.
- The fast path for unit gains went with the packing.
- Each job begins with a fresh encoder, where builders shared their codes among trains.

**One module's `offset` run is mostly not encoding.** Storage and builders take 2.4 of its 4.1. Its parity is a whole copy, so each stored byte crosses TCP three times and is written twice, to pages that are new. Control's 0.3 is for 2,000 verdicts a second, which [blocks](blocks.md) should remove.

## Further runs of 988a15ec

These were on a third machine, and not in turn with the runs above.

| Case | Lost or partial | Pixels | Sent at (Hz) | p99 (s) | CPU |
|---|---|---|---|---|---|
| `photons`, 2,600 Hz, one minute | 0, 0, 0 | Right | 2,601, 2,601, **2,507** | 0.68, 0.33, 0.81, and growing in the last | 2.31, 2.11, 2.38 |
| `offset`, 2,000 Hz, `shared_memory` | 0, 0, 0 | Not checked | 2,000 | 0.34, 0.33, 0.26 | 3.96, 4.28, 3.32 |
| Two modules at 2,000 Hz, `offset`, with a builder and a storage node killed | 0, 0, 0 | Right | **1,778, 1,687, 1,479** | 1.45, 2.37, 1.57, and growing in two | 4.41, 4.68, 4.69 |

The last row does not show 2 kHz, since the senders did not keep that pace. `offset` at 2,600 Hz and nine modules were not tried.

## The hall's table

`bench/record --rows 512 --cols 128 --dark-trains 10 --rate 10 --seconds 4 --data-dir /dev/shm --check never`, with 16 front-ends, 40 builders and 8 storage nodes. Its CPU was 2.16, 2.05 and 2.57.
From the first trigger, sealing took 4.22, 4.23 and 4.28 s. The limit is 3.90 s of beam and one train's 0.21 s into the median builder. The beam sets that length, so it hides the cost.

| Seconds for one train | Half | 90% | Last | Waited longest for |
|---|---|---|---|---|
| Until it is offered | 0.052, 0.050, 0.056 | 0.060, 0.056, 0.062 | 0.086, 0.061, 0.070 | The choosing front-end |
| Entering its builder | 0.209, 0.193, 0.258 | 0.233, 0.225, 0.319 | 0.262, 0.236, 0.334 | A builder's intake |
| Processing there | 0.000 | 0.001 | 0.001 | |
| Until on storage | 0.092, 0.080, 0.113 | 0.125, 0.113, 0.184 | 0.156, 0.139, 0.227 | A storage node's acknowledgement |
| Trigger to saved | 0.352, 0.319, 0.451 | 0.401, 0.369, 0.516 | 0.427, 0.377, 0.585 | |

| Seconds until nodes had moved all frames | Half | 90% | Last |
|---|---|---|---|
| Front-ends | 4.04, 3.99, 4.03 | 4.09, 4.08, 4.11 | 4.09, 4.09, 4.12 |
| Builders, which get one train each | 2.28, 2.19, 2.29 | 3.87, 3.78, 3.95 | 4.15, 4.15, 4.19 |
| Storage | 4.22, 4.23, 4.27 | 4.27, 4.27, 4.32 | 4.27, 4.27, 4.32 |

| One node, for 90% of the beam | Cores computing | Waiting for a core | Disk busy | By thread, in the first run |
|---|---|---|---|---|
| Front-end | 0.67, 0.63, 0.75 | 0.72, 0.63, 0.89 | | Encoding 0.42, the simulated detector 0.19, loop 0.06 |
| Builder | 0.08, 0.07, 0.10 | 0.01, 0.01, 0.02 | | Loop 0.06, computing 0.02 |
| Storage | 0.54, 0.52, 0.65 | 0.18, 0.18, 0.21 | 0.36, 0.35, 0.41 | Writing 0.32, loop 0.21 |

There is no long tail, and a different node was last in most runs. Front-ends wait for cores as long as they compute, since all 16 encode at the same moment. A train spends 60% of its time entering its builder through one thread.

## What to do next

1. Profile the front-end's encoding of small frames. It takes 0.9 CPU-s/GB, and is the hall's largest item.
2. Give one module's parity no pass of its own, and compare storage on a real disk.
3. Blocks, for the control nodes' share and the bookkeeping of each train.
