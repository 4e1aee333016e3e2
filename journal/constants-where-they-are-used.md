# Constants only where they are used

## The problem

With 56 modules on separate machines, a dark run of 1.5 s was usable 62 s after its last trigger. Its frames had left the front-ends after 11 s, and those had their constants after 43.
Each of 112 builders then loaded all 2.6 GB. A `fetch` did the same, so the benchmark could not check its pixels.

The 32 s in the middle were storage's. With an aim of two machines, a module's constants have five holders, and each read the module's dark trains and computed the same bytes.

## What was built

| Change | What it gains by itself |
|---|---|
| A builder loads a module's constants only to finish a fragment, or for viewers or stages | 2.6 GB for each builder become none in a healthy hall. Counted, and checked in the simulator |
| A run waits for the front-ends' constants | Its first trains do not make builders load them after all |
| `fetch --modules` takes only those modules' constants | 46 MB for each module, in place of 2.6 GB |
| One holder computes, and the others copy | See below |
| Frames of gain stages are added up as they are read | See below |

Five modules of 352 × 512 × 128 on five storage nodes, with an aim of two nodes and 12 dark trains. They ran on one machine at a load of 60 to 70, to memory, twice each and not alternately.

| | Last verdict to usable (s) | Storage's CPU (s) | A storage node's memory (GB) |
|---|---|---|---|
| Every holder computes | 11.6, 8.4 | 58, 47 | 1.6, 2.0 |
| One does | 3.6, 2.9 | 17, 18 | 0.9, 1.0 |

On links of 2.2 Gbit/s, a node also takes in about 0.2 GB where it took 1.3. That is counted, not measured.

With 128 modules of one 32 × 64 frame on 128 storage nodes, all on 8 cores, a dark run of 1 s took this long from its start until it was usable. The machine was busy, and each is two runs:

| Every holder computes | One does | And asks no other node if it has the trains, and waits twice its own time for the others |
|---|---|---|
| 13.8 s, and over 25 | 7.7, 10.5 | 2.1, 2.0 |

The last two changes were not measured apart. Each computation had begun by asking all nodes what they hold. That overloaded the hall, so the waits ran out, and every holder computed after all.

The peak memory of a storage node, in MB, for three JUNGFRAU modules of 1024 × 256 pixels:

| Dark trains | 20 | 20 again | 200 | 600 |
|---|---|---|---|---|
| All held | 76 | 107 | 169 | 302 |
| Added up | 97 | 116 | 119 | 121 |

## Choices

- **A train that needs constants waits for them, but a raw train does not for long.** Its frames are whole without them, so it is saved without results.
- **Whether a module can be counted is told by its summary**, since the builder no longer has the mask. The catalog cannot tell: a renewal that lacks a module records no trains for it, and yet keeps its pedestals.
- **The holder that computes proposes its digest before its pass ends.** Otherwise two nodes would each wait for the other's module.
- **The others wait only so long**: 1 s, and the time to read the raw trains at 100 MB/s, or twice their own time if that is longer. So the worst case is the old one and that wait.
- **A cell's frames are added up only once they outweigh their sums.** An AGIPD module's sums take 830 MB, which is more than a short dark run.
- **Sums cannot be taken apart.** If the exposure time changed during the run, the node reads it a second time.
- **Nothing is gathered while the run records.** The node that computes mostly has the trains on its own disk, and medians need them all before the work can begin.

## What went wrong

- A builder that asked a silent holder waited 2 s, which is a whole buffer, and a train lost a module. It now asks another after 0.3 s of silence.
- Modules that a fetch leaves out first had no chunks in `offset.h5`. Our writer of chunk indexes needs every chunk, so they now share one frame of zeros.
- The test of memory compared a second dark run with the first. But the second also holds the constants that it renews, which took 19 to 31 MB at the same length.
- Copies came in while a node was at the peak of its own computing, which added 13 MB in one of nine trials. They now wait if memory is short.
