# The figures of 0.5.0

This is every run behind [the summary below](#the-summary-that-the-manual-had). [The performance page](../docs/performance.md) defines the terms. The main job had not been timed since 0.4.0, and much had been redesigned since.
**The hall and the JUNGFRAU cost the same CPU as in 0.4.0. With tiny trains at 2 kHz, front-ends needed a fifth more.**
The last commit that was timed is 4e694bc9, and several fixes followed it. [Separate machines](instrument-on-separate-machines.md) have an entry of their own.

Each series had a fresh 32-core virtual machine with 128 GB and no other work, on a shared host. The two commits took turns, the older first, three times each.
Each used its own `bench/record`. The first two series fetched to `/dev/shm`. Where a cell has several figures, each is one run, in order.
Roles are builders; storage; front-ends; control, as medians. Unless a row says otherwise, every train was complete and every pixel right.

| Case | Options |
|---|---|
| Hall | `--rows 512 --cols 128 --dark-trains 10` |
| JUNGFRAU | `--modules 18 --frames 1 --rows 512 --cols 1024 --builders 8`, after 3 s of warm-up |
| Tiny | `--modules 18 --frames 1 --rows 32 --cols 64 --warm-up-trains 2000 --builders 4 --storage 4` |

## First series: more than the disk takes

This was 0.4.0 (85c1d8d) against 53ced246, on a Zen 3, all to its disk. The plan assumed a fast disk, which was wrong: on the next such machine `dd` wrote 1.0 GB/s. The hall needs 3.8, and this JUNGFRAU 1.9.

| Case | Program | CPU | Roles | p99 (s) | Extra attempts |
|---|---|---|---|---|---|
| Hall, 10 Hz, 6 s | 0.4.0 | Stopped after 130 s, three times | | | |
| | 53ced246 | `run wait` gave up twice; stopped after 130 s once | | | |
| | Peer, with no whole train of 60 | 3.29, 3.46, 3.76 | 2.00; 0.76; 0.70 | | |
| JUNGFRAU, 200 Hz, 5 s | 0.4.0 | 2.39, 3.14, 2.92 | 1.46; 0.56; 0.74; 0.18 | 1.23, 6.55, 5.50 | 39, 375, 292 |
| | 53ced246 | 3.17, 3.73, 3.09 | 1.51; 0.60; 0.81; 0.25 | 10.0, 11.6, 10.7 | 293, 478, 374 |
| | Peer | 2.83, 3.04, 2.83 | 1.51; 0.75; 0.63 | 8.58, 9.26, 9.20 | |
| Tiny, 2 kHz, 5 s | 0.4.0 | 31.9, 34.6, 35.7 | 8.9; 12.2; 7.9; 5.6 | 0.24, 0.23, 0.26 | 0 |
| | 53ced246 | 35.4, 40.7, 36.6 | 8.9; 13.0; 9.4; 5.3 | 0.24, 0.26, 0.24 | 0 |

`run wait` said "the control nodes have no working majority (3 of 3 can be reached)". Their etcd shared the overloaded disk. No logs were kept, so it is not known what became of the trains.

The overloaded JUNGFRAU fell further behind than in 0.4.0, in all three runs. Each followed the failed hall at once, so the disk's state may have differed. That was not examined.
The host was busy during the second round of 53ced246: its CPUs waited for 213 s, against 8 to 31 in the other rounds.
The front-ends' CPU for tiny trains was 7.5, 7.9, 8.2 in 0.4.0, and 8.8, 10.1, 9.4 after it. It has not been profiled.

## Second series: rates that the machine takes

This was 0.4.0 against 3f4c7dcf, on a Zen 3. The peer was that of 0.4.0.

| Case | Program | CPU | Roles | p99 (s) | Memory (GB) |
|---|---|---|---|---|---|
| Hall to memory, 10 Hz, 4 s | 0.4.0 | 1.96, 2.03, 1.96 | 0.96; 0.58; 0.36; 0.06 | 0.79, 0.77, 0.73 | 54, 54, 54 |
| | 3f4c7dcf | 1.94, 2.03, 1.95 | 0.97; 0.57; 0.36; 0.06 | 0.77, 0.79, 0.82 | 54, 54, 56 |
| | Peer | 3.64, 3.74, 3.70 | 2.20; 0.76; 0.74 | 2.63, 2.47, 2.75 | 32, 35, 33 |
| Hall to disk, 2 Hz, 10 s | 0.4.0 | Stopped, 1.58, stopped | 0.81; 0.24; 0.35; 0.18 | 0.62 | 55 |
| | 3f4c7dcf | 1.62, gave up, 1.70 | 0.89; 0.24; 0.36; 0.17 | 0.63, 0.66 | 53, 50 |
| | Peer | 2.03, 2.06, 1.84 | 1.07; 0.58; 0.36 | 4.92, 9.24, 5.64 | 23, 23, 23 |
| JUNGFRAU to disk, 80 Hz, 6 s | 0.4.0 | 3.03, 3.13, 3.17 | 1.06; 0.79; 0.87; 0.42 | 0.22, 0.15, 0.17 | 6.7 |
| | 3f4c7dcf | 3.12, 2.84, 2.97 | 1.03; 0.75; 0.84; 0.35 | 0.19, 0.18, 0.20 | 6.8 |
| | Peer | 2.73, 2.81, 2.68 | 1.15; 1.02; 0.57 | 0.03, 0.03, 0.03 | 0.6 |
| Hall to memory, `--fault kill-builder` | 3f4c7dcf | 1.86 | 0.90; 0.55; 0.36; 0.05 | 1.09 | 57 |
| `--fault kill-storage` | 3f4c7dcf | 2.44 | 0.94; 1.04; 0.37; 0.09 | 0.70 | 56 |
| `--survive 2 --storage 10` | 3f4c7dcf | 2.43 | 1.01; 0.97; 0.38; 0.07 | 1.29; it grew by 0.31 | 62 |

"Stopped" is the limit of 100 s for the whole benchmark, which was too tight: the runs that ended took 77 to 99 s.
In the run that gave up, `run wait` said of the warm-up run that "the catalog is being checked against the storage nodes".

Three more cases of 3f4c7dcf ran once, and were stopped with no result: tiny trains at 10 kHz on 8 cores after 50 s, 128 modules with 128 storage nodes after 60 s, and 64 front-ends, 400 builders and 64 storage nodes after 70 s.
On another machine, halls with 64 and 128 storage nodes recorded, but `verify` did not end. With 64, it spent 99% of its time [counting the losses that copies survive](instrument-on-separate-machines.md#control-nodes-stood-still), which 61e208b0 mended.
The case of 10 kHz was not examined or run again.

| GB/s | `fetch`, 0.4.0 | `fetch`, new | `verify`, 0.4.0 | `verify`, new |
|---|---|---|---|---|
| Hall, from memory | 3.17, 3.09, 3.51 | 3.23, 3.13, 3.10 | 12.0, 12.7, 11.8 | 12.4, 12.2, 11.9 |
| Hall, from disk | 2.63 | 2.74, 2.73 | 3.34 | 3.58, 3.43 |
| JUNGFRAU at 80 Hz | 1.13, 1.34, 1.15 | 1.33, 1.36, 1.36 | 1.30, 1.91, 1.42 | 1.76, 1.56, 1.41 |
| Tiny, in the first series | 0.16, 0.13, 0.14 | 0.14, 0.09, 0.13 | 0.58, 0.53, 0.51 | 0.53, 0.43, 0.52 |

## Third series: the baseline, and the rest

This was [the baseline](baseline.md), d2bbf1b, against 4e694bc9, on a Zen 3. They were compared at the baseline's own size, `bench/record --seconds 10`, which is 0.46 GB/s to disk.

| Case | Program | CPU | Roles | p99 (s) | Memory (GB) |
|---|---|---|---|---|---|
| `--seconds 10` | Baseline | 7.43, 7.41, 6.85 | 5.22; 0.73; 0.60; 0.72 | 0.35, 0.32, 0.28 | 10.5, 11.0, 11.0 |
| | 4e694bc9 | 3.02, 2.98, 2.94 | 1.15; 0.68; 0.57; 0.57 | 0.065, 0.062, 0.065 | 6.7 |
| Hall to memory, 10 Hz, 4 s | 4e694bc9 | 1.89, 1.92, 1.72 | 0.93; 0.55; 0.36; 0.06 | 0.88, 0.79, 1.16 | 82, 54, 56 |
| The same with `--bright`, 5 Hz, 6 s | 4e694bc9 | 2.43 | 1.07; 0.84; 0.44; 0.08 | 0.70 | 57 |
| Tiny, 2 kHz, 5 s, 8 cores, `--fault kill-control` | 4e694bc9 | 27.9 | 7.0; 10.1; 7.4; 3.5 | 0.53 | 0.8 |

So it needs 40% of the baseline's CPU. The hall's third run had two extra attempts. Why its first took 82 GB is not known.

The following ran once each, with 4e694bc9. The performance page has the figures of the scale model with 16 modules, streams, packets, devices and `open_run`.

| Benchmark | Result |
|---|---|
| `bench/scale crowd` | Idle cores: builders 0.84, control 0.56, storage 0.40, front-ends 0.24. The ledger took 52,428 bytes for each of 100 trains |
| `bench/record --frames 1 --rows 32 --cols 64 --seconds 10 --warm-up-trains 10 --dark-trains 10 --data-dir /dev/shm`, with 64 modules, 400 builders and 64 storage nodes | 100 complete, no extra attempt, p99 0.041 s, sealed after 0.14 s, 4.2 GB |
| The same with 128, 16 and 128 | 100 complete, no extra attempt, p99 0.038 s, sealed after 0.15 s, 2.3 GB |
| `bench/scale model --modules 56 --builders 112 --storage 32 --bright --shrink 128 --cases none,kill-builder` | With no fault: 100 complete, no extra attempt; p50 2.15 s, p99 2.29, slowest 2.33. It was stopped after 130 s in all, before the second case gave a result |
| `bench/archive speed --storage 8 --slower disk --repeats 1` | 72.8 of 80 MB/s |
| `bench/reading speed`, h5py on a copy in bitshuffle-LZ4 | 1.52 to 1.81 GB/s on one core |

## The aims for speed

Frames are still packed, unpacked and deflated, as in 0.4.0. The redesigns that these aims of issue 39 assume are not in this release.

| Aim | Outcome |
|---|---|
| Half the peer's CPU, to a real disk | **Missed**, with AVX2: 0.82 for the hall at a fifth of its rate, and 1.09 for the JUNGFRAU at 80 Hz. To memory at the full rate it is 0.53, but the peer then needs 3.7 for each GB, against 2.0 at the lower rate |
| The same with AVX-512 | Not measured |
| Two thirds of it with bright frames, and with measured ones | Not measured beside the peer |
| Twice the peer's highest rate, while a builder and a storage node die | Not measured. Either death alone cost no train at 7.38 GB/s, and the peer lost none there with no fault |
| One builder takes 12 GB/s, and one storage node writes 8 | Not measured |
| Tiny trains at 10 kHz on 8 cores, with a p99 of 0.15 s | **Missed.** That run did not end in 50 s. At 2 kHz, p99 is 0.24 s on 32 cores |
| Such a train adds 6% on disk, besides parity | Not measured apart from parity. With it, the disk holds 1.6 times the compressed frames, as in 0.4.0, which missed the aim |
| `open_run` is no slower on one core | Met: 1.76 to 1.85 GB/s, against [1.71 to 1.82](measurements.md#reading-a-fetched-run) earlier. They did not run side by side |
| No fault costs more in the scale model | Three kills ran once. The slowest trains took 0.57, 0.38 and 0.65 s, against [0.57, 0.39 and 0.68](measurements.md#a-scale-model-of-10-gbe) at best on a busy machine. With the builder killed, p99 was 0.46 s against 0.42. Other faults were not measured |
| The short switch queue; a storage link at 90%; flesnet | Not measured |

## The aims for scale

These are from issue 42.

| Aim | Outcome |
|---|---|
| 128 modules and 128 storage nodes | Met, with tiny frames |
| 64 front-ends, 400 builders and 64 storage nodes idle on under one core | **Missed**: 2.0 |
| They make no extra attempt, and seal within 1 s | Met: 0.14 s |
| They give no false warning | Not measured |
| The ledger of a train is the same at any number of nodes | **Missed**: 52 kB with 64, where 0.4.0 had 50 |
| 100,000 runs cost at most twice what ten do | **[Missed](work-and-backlog.md#a-catalog-of-100000-runs)** |
| The scale model of 56 bright modules has a p99 within 2.2 s | **Missed**: 2.29 s |
| It loses nothing with a builder or a rack | Not measured |
| One command restarts every node under beam | **Missed**: not built |
| 100,000 devices on 100 servers: every change within 500 ms, on 10 cores with 100 subscribers | Not measured with 100 servers. With 12, the slowest took 17 ms, and servers and control nodes used 6.6 cores |
| `trainline set` takes 10 ms of CPU | Not measured |
| Nothing confirmed goes missing in power cuts | [Met](instrument-on-separate-machines.md#power-cuts), in 22 simulated cuts |
| 56 modules hold 25.8 GB/s, or 90% of plain TCP, through faults | **[Missed](instrument-on-separate-machines.md#56-modules)**: the defaults lost trains even at 10.3 GB/s |

## The summary that the manual had

### The hall on one machine

Each case ran three times, the first three in turn with the peer. The first then ran three times more. The defaults are 16 modules, 40 builders, 8 storage and 3 control nodes.

| Case | Options of `bench/record` |
|---|---|
| The hall, to memory | `--rows 512 --cols 128 --dark-trains 10 --rate 10 --seconds 4 --data-dir /dev/shm` |
| The hall, to disk | `--rows 512 --cols 128 --dark-trains 10 --rate 2 --seconds 10` |
| JUNGFRAU, to disk | `--modules 18 --frames 1 --rows 512 --cols 1024 --rate 80 --seconds 6 --warm-up-trains 240 --builders 8` |
| Tiny trains, to disk | `--modules 18 --frames 1 --rows 32 --cols 64 --rate 2000 --seconds 5 --warm-up-trains 2000 --builders 4 --storage 4` |

| Case | Input (GB/s) | CPU | The peer's | p99 (s) | The peer's | Memory (GB) | The peer's |
|---|---|---|---|---|---|---|---|
| The hall, to memory | 7.38 | 1.72 to 2.03 | 3.64 to 3.74 | 0.77 to 1.16 | 2.5 to 2.8 | 54 to 82 | 32 to 35 |
| The hall, to disk | 1.48 | 1.62 to 1.70 | 1.84 to 2.06 | 0.63 to 0.66 | 4.9 to 9.2 | 50 to 53 | 23 |
| JUNGFRAU, to disk | 1.51 | 2.84 to 3.12 | 2.68 to 2.81 | 0.18 to 0.20 | 0.03 | 6.8 | 0.6 |
| Tiny trains, to disk | 0.15 | 35 to 41 | | 0.24 to 0.26 | | 0.7 to 0.8 | |

Every train of these runs was complete. **One run of the hall to disk gave no figures**, because `run wait` gave up on the control nodes, which shared the busy disk.
**Side by side, Trainline needs 53%, 82% and 109% of the peer's CPU, where the aim is half.** In the first case, builders take 0.97, storage 0.57, front-ends 0.36 and control 0.06.

This disk is too slow for the full hall. At 7.38 GB/s, **none of Trainline's three runs gave a result**, and the peer saved no whole train.
At 200 Hz, both saved every JUNGFRAU train, but Trainline fell 10 to 12 s behind, and the peer 9 s.

#### Faults and more parity

The hall to memory also saved every train in three further cases.
The slowest took 1.09 s with `--fault kill-builder`, and 0.70 s with `--fault kill-storage`. With `--survive 2 --storage 10`, it took 1.29 s, the delay was growing, and the CPU was 2.43.

On 8 cores, tiny trains at 2 kHz were all complete through `--fault kill-control`, with a p99 of 0.53 s. **At the aim of 10 kHz, the benchmark had not ended after 50 s.**

#### Many nodes

Two halls recorded 100 trains of one 32 × 64 frame a module, at 10 Hz, to memory. All were complete, with no extra attempt.
With 64 modules, 400 builders and 64 storage nodes, and with 128, 16 and 128, p99 was 0.04 s and sealing took at most 0.15 s.

In `bench/scale crowd`, **the first uses 2.0 cores when idle, where the aim is under one. Its ledger takes 52 kB for each train**, summed over the storage nodes.

#### A scale model of 10 GbE

`bench/scale model --data-dir /dev/shm` makes frames 32 times smaller and links 32 times slower, so each transfer takes as long as in the real hall. All 100 trains of each case were complete.
The slowest took 0.38 s, also with a storage node killed. Killing a builder made that 0.57 s, and the leading control node 0.65.

With `--modules 56 --builders 112 --storage 32 --bright --shrink 128` and no fault, all 100 were complete too. **The p99 was 2.29 s, where the aim is 2.2.** The case with a killed builder ran out of time.

### Reading back and repair

`bench/record` times `verify`, and a `fetch` to memory, after the runs [on one machine](#the-hall-on-one-machine).

| Run | `verify` (GB/s stored) | `fetch` (GB/s compressed) |
|---|---|---|
| The hall, from memory | 12 to 14 | 3.1 to 3.4 |
| JUNGFRAU, from disk | 1.4 to 1.8 | 1.3 to 1.4 |
| Tiny trains, from disk | 0.43 to 0.53 | 0.09 to 0.14 |

In `bench/archive speed --storage 8 --slower disk`, `export` made 91% of what the disks allow. Those are memory, capped at 10 MB/s each. A real network file system [was slower](measurements.md#export-and-the-archive).

Repair was last timed [in an older release](measurements.md#reading-back-and-repair). Near the hall's capacity, most of it [waits for the run to end](../docs/architecture/storage.md#background-work).

### Reading a fetched run

`bench/reading speed --trains 4 --data-dir /dev/shm` reads an `offset` run of 8 modules from memory, three times. GB count the frames' 16-bit pixels.

| Reader | One core (GB/s) | Eight cores (GB/s) |
|---|---|---|
| h5py | 0.23 | |
| `open_run` | 1.76 to 1.85 | 8.6 to 11.3 |
| `open_run`, calibrated | 1.45 to 1.56 | 8.5 to 9.0 |

### Streams

`bench/stream --data-dir /dev/shm` deals 40 trains of 200 MB at 10 Hz to four [workers](../docs/guide/stream.md) of 4 threads. Each train was seen once, also when a worker or builder was killed.
A train arrived 0.17 to 0.19 s after its assembly at the median, and after 0.25 s at most. A worker takes in over 2.6 GB/s of 16-bit pixels, and needs one CPU-second for 1.2 GB.

### Devices

`bench/devices latency --devices 100000 --rates 15000 --seconds 4` has 12 device servers, 100 subscribers and a small detector recording. Each control node is paused and killed in turn. No update was skipped.
The 99th percentile was 2.8 to 3.1 ms for updates, and 1.6 to 1.8 ms for commands. The slowest of each took 17 ms.

With no fault, the control nodes used 3.8 cores, and the device servers 2.8.
