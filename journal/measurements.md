# The figures of releases up to 0.4.0

This is the record of the measurements that the manual summed up before [those of 0.5.0](figures-of-0.5.0.md).
Unless it names a version, a figure is from 0.3.1 or earlier code. Where a cell has several figures, each is one run. Misses are in bold.

## How to read the figures

Recording is measured with the synthetic detector and the default settings: offset correction, lossless compression, checksums, parity and fsync. Unless stated, every stored pixel was checked afterwards.

| Term | Means |
|---|---|
| GB/s of input | Raw frames from the detector. The full hall has 7.38 GB/s: ten trains of 738 MB a second |
| p50; p99; slowest | The time from a train's trigger until it is saved: the median, the 99th percentile and the longest |
| CPU | CPU-seconds for each GB of input, summed over all nodes, without the simulated detector |
| Bright frames | Frames that compress only 1.27 to 1, as measured ones do. Ordinary ones compress 2.3 to 1 |
| Plain TCP | A program that sends the hall's traffic between the same machines, with no processing and no disk. It shows what the network can carry |
| The peer | The pipeline that Trainline is compared with: ZeroMQ, bitshuffle-LZ4 and libhdf5, with no redundancy or checksums |
| Scale model | A whole hall on one machine. Frames are made smaller and links slower by the same factor, so each transfer takes as long as in the real hall |

| Hardware | What it is |
|---|---|
| Zen 3 | A 32-core AMD EPYC virtual machine with AVX2 and 128 GB, which shares its host with other machines |
| Zen 5 | The same with AVX-512 |
| Busy machine | The Zen 5 beside other work, at a load of 15 or more |
| Separate machines | Cloud machines, one for each node, with 4 cores (2 for control nodes), real disks and uncapped, tunnelled links |

## The hall on separate machines

These figures are from [`bench/hosts`](../docs/performance.md#measuring-your-own-machines) on 78 machines with AVX-512: 16 front-ends, 40 builders, 18 storage nodes,
3 control nodes and a client. Trains have their whole size, 738 MB. Where a cell has several figures, each is one run.

Cloud machines share their hosts and their network, so their speed changes from minute to minute. None was picked for its role.
Plain TCP carried **12.9 GB/s** of input on the first set of machines, which ran version 0.3.0, and 12.2 on the second, which ran 0.3.1 before its last fixes.
Other sets have carried as little as 3.3. On those with no bandwidth to spare, a fault has delayed trains by up to 16 s.

An *extra attempt* is a second builder taking a train that was late. A run is *flat* if the median time to saved grew by at most 0.25 s from its second quarter to its last.

## The hall's rate

Each run lasted 20 s with no fault, on the first set (0.3.0). The faster runs had the same front-end memory, and their pixels were not checked.

| Input (GB/s) | Complete | p99 (s) | Flat | Extra attempts | CPU |
|---|---|---|---|---|---|
| **7.38** | 200, 200, 200 of 200 | 1.62, 1.78, 1.65 | Yes | 0, 1, 0 | 1.13, 1.29, 1.30 |
| 10.3 | 280 of 280 | 1.48 | Yes | 2 | 1.13 |
| **11.4** | 310 of 310 | 3.10 | Yes | **12** | 1.20 |
| 12.2 | 330 of 330 | 2.27 | No | 9 | 1.16 |
| 1.85, with version 0.1.0 | 180, 169, 163 of 200 | 6.5, 4.8, 4.5 | | 22, 34, 36 | 5.3, 5.2, 5.1 |

The aim for p99 is 1.5 s, or twice plain TCP's time for one train if that is more. Plain TCP needed 0.68 s into a builder and 0.78 s out of it, so the aim here is 2.9 s.
The highest flat rate was **88% of plain TCP, with extra attempts for 4% of the trains**, where the aims are 90% and 2%. On the second set, 11.1 GB/s lost nothing, but was not flat.
Of a CPU of 1.29, builders take 0.71, front-ends 0.29, storage 0.24 and control 0.05.

## While nodes fail

These runs were at 7.38 GB/s, on the first set (0.3.0). One node fails every 4 to 8 s. Every train was complete, and every run was flat. The aim is every train within 3 s.

| Faults in each run | Trains | p99 (s) | Slowest (s) |
|---|---|---|---|
| A builder, a storage node and each control node lose power for 2 or 3 s, and with it all that was not fsynced | 260 | 1.77, 1.67, 1.71 | 2.01, 1.77, 1.81 |
| A builder, a storage node and two control nodes pause for 3 s. One node of each of those roles is cut off for 3 s | 450 | 2.08, 1.83, 1.89 | 2.50, 2.02, 2.18 |

Faults cost more at higher rates. In [a check](independent-check.md) of the released 0.3.1 on the second set, three nodes lost power in turn at 10.3 GB/s. All 350 trains were complete, and the slowest took 3.6 s.

## A slow storage node

These runs last 75 s at 7.38 GB/s, on the second set (just before 0.3.1). The fault hits one storage node, from 3 s into the run until the run is sealed. A node's share needs 1.6 Gbit/s and 190 MiB/s.
Every train was complete and every run was flat. `verify` checked all files, and the pixels of every tenth train were compared.

| Fault | p99 (s) | Slowest (s) | `status` named it after (s) | Version 0.2.0: p99 (s) |
|---|---|---|---|---|
| None | 1.67, 1.66 | 1.97, 1.94 | | |
| Link at 1.2 Gbit/s | 1.86, 1.80, 2.07 | 2.99, 2.49, **3.11** | 3.6, 3.3, 3.6 | 5.96, 5.07, 3.31, and growing |
| Disk at 140 MiB/s | **2.17, 2.37, 2.16** | 2.71, 2.98, 2.66 | 4.6, **28**, 4.0 | 3.34 |
| 2% of the packets that it sends are lost | 1.55, 1.86, 1.73 | 1.88, 2.25, 2.08 | Never; the node kept up | 1.57 |

The aims are every train within 3 s, a p99 within 1.25 times that with no fault, which is 2.08 s, and naming the node within 5 s.
The slowest trains are those of the 3 to 5 s before the node is relieved of its share. That is 30 to 50 trains, and the p99 of such a run is set by its slowest 8.
No healthy node was named. **In two runs the slow disk was later called a slow link.** The fix for that has been tried only in the simulator.

Each run was sealed within 1.8 s of its last trigger, which moved at most 1.6 s of the node's share. With the slow link or disk, version 0.2.0 had not sealed after 10 s.

## Four times the nodes

This is a 1/64 scale model of 25 GbE, on 260 machines, with version 0.3.1. Each front-end, builder and storage node has one core and a link capped at 390 Mbit/s.
Fragments are 352 × 32 × 32 (`--rows 32 --cols 32`). Each run lasted 32 s at 10 Hz. All 320 trains were complete, and the pixels of every fourth were compared.

| Modules, builders, storage nodes | Faults | p99 (s) | Slowest (s) | Extra attempts | CPU | CPU without the control nodes |
|---|---|---|---|---|---|---|
| 16, 40, 8 | None | 0.58 | 0.62 | 0 | 11.3 | 8.9 |
| 64, 160, 32 | None | 1.13, 1.17, 1.11 | 1.36, 1.24, 1.14 | **18, 19, 16** | 11.3, 11.2, 11.2 | 10.3, 10.2, 10.3 |
| 64, 160, 32 | A builder, a control node and a storage node lose power | 1.16 | 1.66 | | | |

The larger hall needs no more CPU for each GB, where the aim is at most 10% more. Without the control nodes, whose cost is spread over four times the data, it needs 16% more.

**It misses the aim of no extra attempts.** Each run had 370 to 480 TCP timeouts, against 8 in the smaller hall. In the one front-end's log that was read, every extra attempt replaced a builder that seemed silent.
**In every run of the larger hall, `status` also called a storage link slow for up to 10 s**, although all had the same cap.

## The peer, bright frames and 8 storage nodes

Each run lasted 20 s. The peer's front-ends had room for 20 raw fragments, as Trainline's had [above](#the-halls-rate), and its pixels were not checked.

| The peer's input (GB/s) | Set of machines | Complete | p99 (s) | CPU |
|---|---|---|---|---|
| 5.17 | First | 140 of 140 | 2.68 | 2.08 |
| **6.27** | First | 170 of 170 | 2.89 | 2.15 |
| 7.38 | First | 173 of 200 | 2.74 | 2.13 |
| 6.27 | Second | 162 of 170 | 3.25 | 2.30 |

Trainline's highest flat rate is **1.8 times** the highest at which the peer lost nothing, and it needs **53% to 61%** of the peer's CPU. The aims are twice the rate and half the CPU.
Twice the peer's rate would be 97% of what plain TCP carries. Plain TCP alone takes a CPU of 0.55, which is half of what the aim allows, and the work on pixels about 0.5.

With bright frames or fewer storage nodes, the network is the limit. These runs were on the first set (0.3.0). All were flat and complete, and the second of each row had its pixels checked.

| Case | Plain TCP (GB/s) | Trainline (GB/s) | p99 (s) | CPU |
|---|---|---|---|---|
| Bright frames | 5.75 | 5.91, 5.54 | 3.67, 3.94 | 1.83, 1.81 |
| 8 storage nodes | 4.85 | 5.17, 5.17 | 2.38, 2.27 | 1.22, 1.28 |

The aim for bright frames is 80% of plain TCP. That was timed for only 6 s, with 4 transfers at once for each builder, so the network's true limit is somewhat higher.

## The hall on one machine

Unless stated, the figures from here to "Small, fast trains" are from the Zen 3, with 16 front-ends, 40 builders, 8 storage and 3 control nodes.

## A switch port with a short queue

`bench/incast --grants on --port PORT` sends bursts of bright frames through an emulated port with a 256 KB queue.
The ports of 10 Gbit/s get whole-size trains, in 10 bursts at a builder and 3 at a storage node. A burst lasts from its first packet of data to its last.
This benchmark does not check pixels.

| Port | Cores | Link used | Packets dropped | Median time of a burst (s) |
|---|---|---|---|---|
| `builder-10g` | 8 | 93.5% | 0.008% | 0.52 |
| `builder-10g` | 4 | **89.2%** | 0.007% | 0.53 |
| `storage-10g` | 4 | **71.4%** | 0.0004% | 2.71 |
| `storage-10g`, version 0.3.0 on the Zen 3 | | 92.9% | 0.001% | 2.08 |
| `builder`, 1 Gbit/s, 10 bursts | 4 | 97.7% | 0.25% | 0.12 |
| `storage`, 1 Gbit/s, 10 bursts | 4 | 96.3% | 0.04% | 1.83 |

Each row is one run, on the busy machine unless stated. Every train was complete, and TCP had no timeout. The aim is 90% of the link, and at 10 Gbit/s also to drop under 0.01%.
The queue holds only 0.2 ms of such a link, so a short wait for a CPU leaves the link idle, and four cores are too few for a whole hall and its emulated network.
The [window](../docs/architecture/network.md#sharing-a-port) grows until a packet is lost, which costs about 70 packets. That is a large part of a short run at 1 Gbit/s.

## A scale model of 10 GbE

`bench/scale model --data-dir /dev/shm` runs a 1/32 scale model. A switch port queues 256 KiB, and a host 8 MiB of what it sends.
Each run has 100 trains at 10 Hz, and the fault begins after 2 s. A pause lasts 3 s, and a slow link has a tenth of its speed.
The halls ran on the busy machine, with 4 cores for ordinary frames and 8 for bright ones. Misses are bold.

| Case | Ordinary, two runs: p50; p99; slowest (s) | `--bright`, one run: p50; p99; slowest (s) |
|---|---|---|
| No fault | 0.37; 0.42; 0.43, and 0.37; 0.43; 0.55 | 0.75; **0.99**; 1.00 |
| A builder is killed | 0.37; 0.42; 0.57, and 0.36; 0.40; 0.62 | 0.74; 0.95; 0.99 |
| A builder is paused | 0.36; 0.42; 0.86, and 0.37; 0.43; 0.79 | 0.70; 0.80; 1.16 |
| A builder is cut off | 0.36; 0.40; 1.04, and 0.36; 0.40; 0.86 | 0.94; 1.05; 1.44 |
| A builder's link is slow | 0.36; 0.43; 1.25, and 0.37; 0.43; **1.53** | 0.83; 1.19; 1.48 |
| Every fourth builder's link is slow | 0.46; 1.05; 1.13, and 0.37; 0.93; 0.95 | 1.17; 1.71; 2.36 |
| A storage node is killed | 0.36; 0.39; 0.39, and 0.36; 0.42; 0.57 | Not measured |
| A storage node is paused | 0.39; 0.49; 0.57, and 0.38; 0.47; 0.58 | 0.90; 1.07; 1.14 † |
| A storage node is cut off | 0.36; 0.54; 0.56, and 0.37; 0.45; 0.46 | 0.78; 0.97; 0.98 † |
| A storage node's link is slow | 0.37; 0.43; 0.43, and 0.36; 0.44; 0.44 | 0.84; 1.86; 1.87 † |
| The leading control node is killed | 0.36; 0.67; 0.68, and 0.36; 0.68; 0.68 | Not measured |
| The leading control node is paused | 0.35; 0.97; 1.00, and 0.36; 0.97; 0.98 | Not measured |
| The leading control node is cut off | 0.35; 0.67; 0.69, and 0.36; 0.96; 0.98 | Not measured |
| Version 0.1.0, one run: no fault | 0.68; **0.72**; 0.75 | |
| Version 0.1.0, one run: a builder's link is slow | 0.69; 1.34; **1.56** | |

† Version 0.3.0 on the Zen 3, with 256 KiB of queue in each host.

No train was lost or partial, and no pixel was wrong. With no fault, the aim for p99 is 0.45 s, or 0.85 s for bright frames. The links alone need 0.31 and 0.56 s.
While one node fails, the aim for the slowest train is 1.5 s, or 2 s. With `--sender-queue-kib 256`, builders drop packets in their own queues, and p99 is about 0.5 s. Bright frames then took 0.73; 0.84; 0.85.

These runs have ordinary frames and other numbers of builders (`--builders`). Each ran once, on 4 cores. No train was partial, and no pixel was wrong.

| Builders | Case | Complete | p50; p99; slowest (s) |
|---|---|---|---|
| 4 | No fault | 100 of 100 | 0.35; 0.37; 0.38 |
| 5 | One's link is slow | 100 of 100 | 0.36; 0.93; 1.40 |
| 5 | One is cut off | 100 of 100 | 0.37; 0.83; 1.14 |
| 160 | No fault | 100 of 100 | 0.46; 0.54; 0.57 |
| 160 | Every fourth one's link is slow | 100 of 100 | 0.48; 1.52; 1.93 |
| 160 | One is cut off | 100 of 100 | 0.39; 0.49; 0.83 |
| 2 | 20 s at 150% of what their links carry | 172 of 200 | 7.8; 12.1; 12.1 |

The overloaded hall saved 4.37 GB/s, which is 90% of the 4.84 that its two builders' links allow. The aim is 90%. The builders' memory held much of the excess.

## A limping storage node

A node *limps* when it stays in the hall but cannot do its share. `bench/scale limp --shrink 128` records 750 trains at 10 Hz in a 1/128 scale model of 10 GbE, with 8 storage nodes and disks in memory.
One of them has the fault from 4 s on. Percentages are of what its share needs. Three or four halls shared 8 cores of the Zen 3, beside other work, which slows even a hall with no fault.

Each cell is one run. It gives p99, the time from the last trigger until the run finished, and the time until `status` named the node, in seconds.
The aims are 1.5 times the p99 with that node killed, a finish at most 5 s later than then, and 5 s to name it. Misses are bold, and an empty cell was not run.

| Fault | Ordinary frames | Bright frames |
|---|---|---|
| None | 0.66; 0.9 | 1.33; 1.1 |
| Killed | 0.69; 0.9 | 1.47; 5.8 |
| Link at 90% | | 1.56; 1.3; 4.6 |
| Link at 75% | 0.78; 0.9; 4.8 | 1.26; 1.3; **5.3** |
| Link at 50% | | 1.29; 1.3; 3.1 |
| Link at 25% | | 1.63; 1.3; 2.9 |
| Link at 5% | 0.58; 0.7; 3.6 | |
| Disk at 75% | | 1.32; 1.3; 3.2 |
| Disk at 50% | 0.57; 0.7; 2.6 | 1.30; 2.0; 2.7 |
| Disk at 5% | 0.88; 0.7; 2.9 | 1.50; 1.5; 3.2 |
| 2% of packets lost | | 1.09; 1.0; **never** |
| Paused for 0.2 s in every 0.5 | 0.52; 0.7; 4.1 | 1.32; 4.7; 2.7 |
| Two links at 60% | | 2.98; 1.3; 4.8 |
| Two disks at 60% | 0.85; 0.9; 3.0 | 2.96; 1.9; 3.1 |

No train was lost or partial, and no checked pixel was wrong. With two slow nodes, the aim is that the time to saved does not grow, and it did not.
A node took its share again 8 to 33 s after its fault was lifted. These aims were missed too:

- **Packet loss is not named** while the node keeps up with its share.
- **A healthy node's link was called slow** once, beside the link at 90%.
- **Sealing moved 4.9 s of the node's share** after the disk at 5% with ordinary frames, and 7.0 s after the pauses with bright ones. The aim is 3 s for each change of the table, and the other limps moved under 1 s.
- **The time to saved grew** by more than 0.25 s during the pauses with bright frames.

Most of these runs were made before the last changes to when a node is relieved, and all before the last changes to repair. Where a cell was run twice, it gives the later run. The [journal](limping-storage.md#the-grid-for-031) says which, and has the runs that failed on an overloaded machine.
It also has the figures of 0.3.0 for 18 nodes, for links and processes that come and go, and for how full a run fills the disks, which have not been measured again.

`bench/scale soak --minutes 60 --shrink 128` records bright runs of 75 s back to back at 85% of the storage links' capacity, while one node after another limps or dies.
Shortly before this release, it saved all 36,000 trains of 48 runs whole, through 149 faults. The p99 was 2.6 s and the slowest train took 5.7 s. No node's memory passed 256 MB.
Of the runs, 33 finished within 5 s of their last trigger, and 14 more within 60 s. Ten trains of each of those were checked, and were right.
**One run had not finished after 120 s**, when the benchmark gives up, and its pixels were not checked. Compilers and other halls shared the machine throughout.

## CPU

`bench/record --rows 512 --cols 128 --dark-trains 10 --data-dir /dev/shm --rate 2.5 --seconds 16 --check never` records 40 full-size trains to memory at 1.85 GB/s, after 40 untimed ones.
The runs alternated with version 0.3.0. Every train was complete. Pixels were not checked.

| | CPU | p99 (s) |
|---|---|---|
| Trainline | 1.75, 1.69, 1.67 | 0.63, 0.56, 0.61 |
| Version 0.3.0 | 1.86, 1.62, 1.58 | 0.73, 0.63, 0.50 |

The median CPU is 4% above that of 0.3.0, and inside its range.
Of the 1.69, builders take 0.75, storage 0.51, front-ends 0.32 and control 0.10. Most of storage's part is the kernel
writing to memory, which a real disk avoids. With parity, the bytes on disk are 1.19 times the compressed bytes.

With `--rate 10 --seconds 4`, which is 7.38 GB/s, version 0.3.0 needed 1.84, and its p99 was 0.69 s. Its `fetch` made 3.0 to 3.5 GB/s of compressed frames, with the constants.

`bench/peer` takes the same options, and runs the peer with the same sources and node counts. Writing to the Zen 3's disk for 8 s at 2.5 Hz,
it needed 1.93. Version 0.3.0 needed 1.52 just before it and 1.27 just after. Pixels were not checked. **That is 66% to 79% of the peer's CPU, where the aim is half.**
With AVX2, packing and the builders' work on pixels take about 0.75, before any byte is moved.

## Small, fast trains

`bench/record --frames 1 --rows 512 --cols 128 --rate 1000 --seconds 5 --warm-up-trains 1000 --check never` records 1,000 one-image trains a second to the disk.
All were complete. Pixels were not checked.

| | CPU | p50 (s) | p99 (s) |
|---|---|---|---|
| Trainline, one run | 2.96 | 0.19 | 0.26 |
| Earlier code, measured separately | 2.79, 2.89, 3.13, 3.13 | 0.18 to 0.20 | 0.23 to 0.26 |

**This misses the aim of 2.5 CPU-s per GB.** Of the 2.96, builders take 1.20, storage 0.82, front-ends 0.68 and control 0.26. Version 0.1.0 needed 7.3 to 7.7, alternating with the earlier code.
Fast trains [share much of their work](finer-rules.md#builders-small-fast-trains), and wait for each other to do so.
But each fragment and piece still has its own offer, grant and acknowledgement.

`bench/scale starve` confines this hall to one core for 10 s, which costs it most of those trains. Once freed, it accepted a new run after 1.8 and 2.0 s.

## Several disks

`bench/disks --seconds 12` records 8 modules of noise on one storage node, with no parity. Each disk is a tmpfs, capped at 20 MB/s by a preloaded library, so no real disk is timed.
The written rate counts from the fourth second. Each case ran once, on the busy machine. No train was lost, and `verify` passed; the pixels were not compared with their source.

| Disks | Beam (MB/s) | Written (MB/s) | Median; longest time to saved (s) | Last trigger to sealed (s) |
|---|---|---|---|---|
| 1 | 24.9 | 18.8 | 2.2; 5.5 | 4.6 |
| 2 | 49.8 | 39.5 | 2.2; 5.0 | 4.2 |
| 4 | 100 | 78.7 | 2.4; 9.1 | 29 |
| 4 | 43.9 | 44.1 | 0.07; 0.19 | 0.4 |
| 4, one at half its speed | 43.9 | 44.5 | 0.39; 1.2 | 0.5 |
| 4, one at a tenth | 43.9 | 44.0 | 0.09; 0.62 | 0.4 |

The first three beams are a quarter more than the disks take, to find their limit. `status` named both slow disks.
With no caps and 160 MB/s of beam, the storage node used 1.06 CPU seconds for each GB written to its own folder, and 1.43 with four disks.

## Reading back and repair

`bench/scale repair` records a run on 16 modules and 8 storage nodes. It times each job alone, and then
beside a second run, which lost no train unless stated. Repair counts the bytes that the lost node held.

With `--shrink 32 --rate 10 --trains 40 --builders 40 --load 0.85 --data-dir /dev/shm`, the hall is a 1/32 model on 8 cores of the busy machine.
Each storage node's link is capped so that the second run fills 85% of it. Speeds are scaled back up, and a link then passes 0.63 GB/s.
The first three rows ran three times, and the last two twice.

| Job | Alone (GB/s) | Beside the run (GB/s) | That run's p50 (s) | Its p99 (s) |
|---|---|---|---|---|
| None | | | 0.12 to 0.13 | 0.14 to 0.16 |
| `verify` | | | 0.13 to 0.14 | **0.20 to 0.22** |
| `fetch`, to a client with no cap | 4.0 to 4.1 | 1.7 to 2.8 | 0.13 | 0.17 to **0.22** |
| Refill a disk that was emptied before the run | **0.45**, 0.51 | 0.077, 0.012 | 0.19, 0.15 | **0.39, 0.23** |
| Kill a node and restart it with its disk | | | 0.55, 0.49 | **1.17, 0.89** |

The aim is that p99 rises by under 25%. **Only `fetch` met it, in two runs of three.** The last row has next to nothing to repair. While one of 8 nodes is out, two others get three modules each,
which is 107% of these links. The benchmark also empties a disk in mid-run, and moves a dead node's share to the others. Those two rows have not been measured on 0.3.1 or later.

Alone, a refill used 72% and 82% of a link, where the aim is 80%. On 10 GbE, an hour of beam, 1.7 TB on each node, would take about half an hour to rebuild.
During a run, repair gets only [what the trains leave](../docs/architecture/storage.md#background-work), so near the hall's capacity most of it
waits for the run to end.

`verify` makes 13 to 14 GB/s from memory, in the runs under [CPU](#cpu).

Repair reads 6.7 bytes for each that it restores, so 1 GB/s needs 1 GB/s from each of seven disks.

## Saturated pixels

To mask a saturated pixel, `fetch` unpacks its frame. `bench/clipped --data-dir /dev/shm --trains 32` fetches `offset` runs of 4 full-size modules
in turn, five times each. These are the medians of three such benchmarks, on an idle 32-core EPYC:

| Saturated pixels | Seconds | CPU-seconds |
|---|---|---|
| None | 1.11 to 1.22 | 2.7 to 3.0 |
| One in every train | 1.09 to 1.19 | 2.8 to 2.9 |
| One in every module of every train | 1.13 to 1.28 | 2.9 to 3.2 |
| One in every frame of every module | 2.6 to 2.9 | 10.4 to 10.9 |

So [mask](../docs/guide/gain-stages.md#importing-constants) a pixel that always saturates. The frames of a `raw` or `offset` run with gain stages are all unpacked anyway, for `image/gain`.

## Export and the archive

The aim is that `export`, with its reading back, makes 80% of the slower of the storage nodes' disks and their links to the folder.

**On a real network file system it mostly misses that aim,** though its speed rises with the nodes. These exports, by 0.3.1 before its last fixes, went from separate machines of 2 cores to MooseFS, mounted through FUSE.
Each storage node's disk and link were capped, one at 33.5 MB/s and the other at twice that. The machines' links are tunnelled, and their speeds vary.

| Storage nodes | Limit (MB/s) | Disks slower (MB/s) | Links slower (MB/s) |
|---|---|---|---|
| 2 | 67 | 57.1 and 57.4, or 85% | 40.8, or **61%** |
| 4 | 134 | 84.9 and 85.4, or **63%** | **Not finished in 150 s** |
| 8 | 268 | 196, 203 and 207, or **76%** | 141, or **53%** |

Each figure is one export of 2.2 GB a node, in files of 33 or 67 MB. With the links slower, each node wrote two ranges at once instead of the usual three, and files of 4 to 16 MB made about 45%.
On that mount, four `cp`s of small files at once made 90% of a link, and `dd`s that also read each file back made 63% to 71%. In the export that did not finish, the hall's own connections on the capped links timed out.

`bench/archive speed` does the same on one machine, in memory. Preloaded libraries cap disks and links at 10 and 20 MB/s, and add no round trips. These are medians of three exports of 32 s or more, on the busy machine.

| Storage nodes | Limit (MB/s) | Disks slower (MB/s) | Links slower, in 0.3.0 (MB/s) |
|---|---|---|---|
| 2 | 20 | 18.0, or 90% | 16.2, or 81% |
| 4 | 40 | 36.5, or 91% | 33.5, or 84% |
| 8 | 80 | 72.3, or 90% | 67.6, or 84% |

With `--dead`, one of the 8 is killed first. Its modules are rebuilt by reading every train again, while repair reads the same disks. One such export made **20 MB/s** with the disks slower, and one with repair put off made 34.

`bench/archive shift` records one run of 105 MB/s for 30 minutes, on five ext4 disks that together hold 120 s of it. A fault comes each minute. Storage nodes die or pause, disks fail or
are replaced, builders and the coordinator die, and the archive is unmounted or its exporters stand still for 30 s. On the busy machine:

| Case | Result |
|---|---|
| The run, through 29 faults | All 18,000 trains were complete, and every pixel in the archive was right. It was archived 40 s after its last trigger |
| The least room after a fault | 28 s of beam |
| A further run, with the archive gone for good | It ended by itself after 806 trains, all complete and intact. Nothing was freed |

## Reading a fetched run

`bench/reading speed --trains 4` reads an `offset` run of 8 full-size modules on the Zen 3: from the disk, with nothing in the page cache, and from memory, with `--data-dir /dev/shm`.
GB count the frames' 16-bit pixels. Each cell has the best and the worst of three passes. The decoder is faster with AVX-512, which the Zen 3 lacks.

| Reader | Cores | From the disk (GB/s) | From memory (GB/s) |
|---|---|---|---|
| Reading alone, with no decoding | 8 | 4.4; 4.0 | 44; 43 |
| h5py | 1 | 0.23; 0.22 | 0.23; 0.23 |
| h5py, on a copy in bitshuffle-LZ4, which needs a plugin | 1 | 1.67; 1.63 | 1.81; 1.69 |
| `open_run` | 1 | 1.96; 1.72 | 1.82; 1.71 |
| `open_run` | 8 | 6.2; 5.4 | 8.0; 7.1 |
| `open_run`, calibrated | 1 | 1.62; 1.51 | 1.54; 1.40 |
| `open_run`, calibrated | 8 | 5.7; 5.3 | 7.3; 7.3 |

From the disk, one core meets the aim of 1.5 GB/s calibrated, and **just misses that of 2 GB/s**.
**Eight cores miss the aim of six times one core's speed.** The disk does not deliver that much. From memory they reach 4.4 to 4.8 times, because each core is slower when all work, and they wait at the start and end of each train.
Runs that were recorded before version 0.3.1 are read about 8% more slowly.

`bench/reading follow` times each train from its trigger until `open_run` finds it in the folder of a `fetch --follow`.
The hall has 16 modules at 1/32 of their size, and 8 storage nodes. These times are from the Zen 5, while other programs kept its cores busy.

| One storage node is | p50; slowest (s) |
|---|---|
| Healthy | 1.0; 1.9 |
| Killed | 1.1; 1.9 |
| Paused | 1.4; 3.8 |

The aim is 5 s. In a second run, on a machine that had just run out of memory, the slowest train with a paused node took **5.5 s**.

`bench/reading tiny` fetches 60,000 trains of 1.3 KB each in 2.4 to 2.6 s on the Zen 3.

## Streams

`bench/stream --data-dir /dev/shm` records 40 trains of 200 MB at 10 Hz, while four [workers](../docs/guide/stream.md) of one group take them with 4 threads each. All are on the busy
machine, at a load of about 53. GB count the frames' 16-bit pixels; the arrays are twice as large. A worker's speed counts the time from a train's verdict, or its own asking
if later, until it has the array. The delay is from the end of the train's assembly, and about 0.06 s of it is the wait for the verdict.

| Halfway through | Trains seen once | Slowest worker (GB/s) | Delay: p50; slowest (s) |
|---|---|---|---|
| Nothing happens | 40 | 2.65 | 0.13; 0.17 |
| A worker is killed | 40 | 2.48 | 0.14; 0.19 |
| A worker freezes | 40 | 2.35 | 0.14; 0.89 |
| A builder pauses for 1 s | 40 | 2.39 | 0.15; 0.47 |
| A builder is killed | 40 | 2.64 | 0.13; 0.29 |

The train that was dealt to a frozen worker waits until that has been silent for 1 s. A worker needs one CPU-second for 1.3 GB, and with `--workers 1` it keeps up with all 2 GB/s alone.
Between machines, a worker's link has to carry each of its trains compressed; that has not been measured. Trains of 0.5 MB at 100 Hz (`--frames 1 --rate 100 --trains 200`) have a delay of 0.02 s, and 0.07 s at most.

## Growth

On the busy machine, with version 0.1.0 except for the front-end's buffer. Memory is one node's proportional set size without mapped files, in MB.

| | Builder | Front-end | Storage | Control | etcd | etcd's database | `status` (ms) | Restart (s) |
|---|---|---|---|---|---|---|---|---|
| `bench/scale hour`, at 30 minutes | 7.1 | 13.9 | 63 | 7.05 | 43 | | | |
| at 60 minutes, after 168 runs | 8.2 | 13.9 | 65 | 7.05 | 43 | | | |
| `bench/scale shift --data-dir /dev/shm`, at 108,000 trains | 9.0 | 5.3 | 19 | 8.6 | 95 | 1.9 | 109 | |
| at 432,000 trains | 10.9 | 5.6 | 21 | 9.1 | 92 | 2.4 | 29 | 0.9 |
| `bench/scale runs`, at 250 runs | 4.4 | 3.5 | 12 | 7.1 | 28 | 0.5 | 39 | |
| at 1,000 runs | 6.9 | 4.2 | 13 | 8.3 | 39 | 2.0 | 41 | 1.0 |

`hour` records, fetches, verifies and deletes 20 s runs. From its 20th minute on, builders varied between
7 and 11 MB, and storage between 63 and 67. The other two keep all that they record, with 16 tiny modules.

| | |
|---|---|
| Restart | From a crash of the whole hall until every node serves. An empty hall takes 0.6 to 0.8 s. Storage then checks its files in the background, for 5 s after 432,000 trains or 1,000 runs |
| The catalog | Every node keeps an entry for each run and each range until the run is deleted. 1,000 runs add 1 to 3 MB to a node |
| etcd's write-ahead log | One or two files of 64 MB |
| `ledger --json` of 432,000 trains | 0.35 to 0.46 s |
| A front-end whose 923 MB buffer overflows (`bench/scale buffer`) | 1,041 MB resident at its peak, with its dark offsets and the fragment that it is packing, which are 46 MB each |

## Credentials

These figures are for version 0.1.0. `bench/security` runs one hall with credentials and without: 4 front-ends, 4 builders, 3 storage and 3 control
nodes and a device server, at 115 MB/s. These are medians and ranges of three halls each, on a 32-core virtual
machine that other work kept at a load of 165 to 220, so the times are upper bounds.

| | Without | With |
|---|---|---|
| `up` | 0.58 s (0.49-0.64) | 0.90 s (0.56-1.1) |
| `status`, from start to exit, with 15 links | 29 ms (25-33) | 45 ms (36-61) |
| `set`, from start to exit | 40 ms (30-59) | 73 ms (48-73) |
| A device command on an open connection | 0.69 ms (0.58-0.71) | 0.87 ms (0.73-0.90) |
| Recording: control nodes, with etcd and NATS | 2.11 CPU-s/GB (1.95-2.23) | 2.59 (2.36-2.88) |

The control nodes' share depends on the train rate, not on the size of a train. In Python, `connect`
takes about 0.1 s longer, while nats.c reads the system's certificate authorities.

## Receiving packets

Receiving a JUNGFRAU's packets costs **0.15 CPU-s per GB**, or 0.26 without segmentation offload, and no packet is lost.

`bench/udp-intake build/bin/trainline 600` sends one front-end a full module over loopback for 10 minutes: 46 MB bursts at 10 Gbit/s, 10 a second.
On the busy machine, the front-end and its intake process shared two cores, and ran as `nobody`. `CAP_NET_ADMIN` stood in for the `net.core.rmem_max` that `doctor` asks for.

| The kernel hands over | Receiving (CPU-s per GB) | Sorting and packing | Lost, of 33,792,000 |
|---|---|---|---|
| 7 packets at a time (segmentation offload) | 0.15 | 0.22 | 0 |
| One at a time (`--no-offload`) | 0.26 | 0.24 | 0 |

No run is recording, so the packed trains go no further. The figures leave out the work of a network card's driver.

## Devices

On one machine, with 100,000 updates a second, 100 subscribers and a small detector recording
(`bench/devices latency`). At a load of 70 to 140, p99 reached 63 ms for updates and 54 ms for commands.

| | 12,000 devices | 100,000 devices |
|---|---|---|
| Update, p99 | 3.0 to 3.7 ms | 2.7 ms |
| Command round trip until applied, p99. A setting then takes one more fdatasync to finish | 1.4 ms | 1.8 ms |
| Slowest update, with a broker paused or killed | 23 ms | 5 ms |

| One subscriber, on a busy machine (`bench/devices throughput`, `tango`) | Updates a second, none dropped | Subscribing to 12,000 |
|---|---|---|
| C++ | 4,000,000 | 0.055 s |
| Python; command line | 2,000,000 | 0.07 s |
| Tango 9.3.4 | 100,000 | 85 s |

Commands that touch every device (`bench/devices bulk`): counters on 12 servers with 24,000 updates a second, on a 32-core
virtual machine that other work kept at a load of about 30. These are the ranges of three tries.

| | 12,000 devices | 100,000 devices |
|---|---|---|
| `watch '*' --json` into a Python script that parses every line: the slowest change, from the first on | 81 to 111 ms | 118 to 132 ms |
| The same: until all current values are in | 0.28 to 0.43 s | 2.3 to 2.9 s |
| `settings restore` of one changed setting on each device, until all are on disk | 0.54 to 0.69 s | 4.1 to 4.3 s |

### EPICS

An IOC on loopback serves 1,000 PVs, which change 2,600 times a second and are all recorded (`pytest -rP tests/system/epics/test_epics_faults.py`).
This is one try, on a 32-core virtual machine that other work kept at a load of about 170.

| | p50 | p99 |
|---|---|---|
| A write, until it is applied and read back | 4.1 ms | 9.2 ms |
| An update, from the device server to a subscriber | 2.0 ms | 5.6 ms |

## Parts

On the Zen 5. Correction was timed while it was busy.

| What | Command | Result |
|---|---|---|
| Subtract, compress and checksum, one core, cold data | `bench_codec` | AVX-512: 5.7 GB/s, at 2.31 to 1. AVX2: 3.9, or 2.8 on the Zen 3. ISA-L: 0.34 to 0.43 at 2.04 |
| The same for raw, drifting, bright, flickering, random or small frames, and trains of one frame | `bench_codec` | AVX-512: 3.9 (flickering) to 5.7 GB/s. AVX2: 2.8 to 5.1, or 1.9 to 4.1 on the Zen 3, so mostly under the 4 aimed for. Raw compresses 1.57 to 1 |
| [Packing](packing.md) on a front-end, with checksums, one core of a busy machine | `bench_packing` | 8 to 11 GB/s with AVX-512, and 8 to 10 with AVX2. Noise passes at 19 to 21 |
| 16+3 parity, one core, in frames covered | `bench_codec` | 30 to 36 GB/s from memory, as a builder does it; 177 with the pieces in cache |
| Full correction with hit finding, one core | `bench_processing` | AVX-512 3.7 to 3.8 GB/s, AVX2 2.7 to 3.6, portable 0.6. Measuring an `offset` run adds 0.023 to 0.034 CPU-s per GB |
| [Finding spots](../docs/guide/spots.md) in uint16 counts, one core of a busy machine, without the correction | `bench_spots FILE COLUMNS` | AVX-512: 1.9 to 2.3 GB/s for blanks, and 1.2 to 1.4 for measured hits. AVX2: 1.4 to 1.7, and 0.9 to 1.0. The quicker threshold of DIALS 3.26: 0.11 to 0.12 |
| Correction of three [gain stages](../docs/guide/gain-stages.md) with hit finding, one core, a JUNGFRAU module with 16 cells | `bench_stages` | With AVX2, the median of three runs. With 0.1% of the pixels in later stages, as in measured frames: 4.1 GB/s. With 1%, 5% and half of them there: 3.3, 2.3 and 2.7, or 2.9, 2.4 and 2.4 if counts are stored too. With gains for each cell: 3.6, 2.7, 1.9 and 1.7. The slowest of these runs gave 1.3 |
