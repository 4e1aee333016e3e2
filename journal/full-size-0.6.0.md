# The main job at full size: release 0.6.0 on separate machines

## The questions, written before the machines were borrowed

One machine carries under a third of the instrument's rate, and has no links. The only full-size run so far gave times to saved, but not what the machines did meanwhile.

1. What does one link carry with 2, 4 and 8 cores? That decides the smallest cluster that can carry the target. It needs about 12 machines for a few minutes.
2. With 56 modules and default settings, where does the time go, by phase and by machine, and why are the last ones last? How far is that from plain TCP on the same machines?
   The same for bright frames, and for 18 JUNGFRAU modules. That needs a machine for each node, about 230.

## What was run

Commit f0080956, with `bench/hosts` and throw-away scripts that sampled each machine and traced the trains. Each figure is from **one run**, with no injected fault.
The machines were cloud VMs whose links are tunnels that use their own cores. Speeds vary between runs, and processors by up to a factor of 2.
**No pixel was checked.** In case A, `verify` passed. The benchmark then gave up, probably because each of 56 hosts was fetching 2.6 GB of constants.

**Question 1.** One receiver took 2.35, 2.05 and 2.75 Gbit/s with 2, 4 and 8 cores, so more cores buy no faster link. A JUNGFRAU module at 2 kHz needs 7 to 12 Gbit/s, and cannot be shown on these machines.

**Question 2** had 56 front-ends, 112 builders, 56 storage and 3 control nodes, each on 4 cores, with the default buffer of 4 s and the default aim of two lost machines.
Plain TCP in the same pattern carried **22.1 GB/s** of input over 20 s. An earlier trial of 12 s gave 13.6. Case D used 18, 40 and 20 of the machines.

**W** is the time that a train needs to enter one builder. The limits take that of the quickest tenth of trains. One builder that was timed with plain TCP needed 4.9 s.
A run's limit is W plus the longer of its beam and its bytes at plain TCP's rate.

| | A: 15.5 GB/s | B: 25.8 GB/s, the target | C: bright, 9.0 GB/s | D: JUNGFRAU, 400 Hz, 7.5 GB/s |
|---|---|---|---|---|
| Load, of plain TCP | 70% | 117% | 76%, calculated | Not measured |
| Beam (s) | 29.8 | 19.9 | 23.7 | 15.0 |
| Complete trains | 180 of 180 | 200 of 200, and falling behind | **51 of 84** | 6,000 of 6,000 |
| Until the last verdict; sealed (s) | 34.8; 36.8 | 30.1; **56.3** | 34.1; 37.2 | 15.6; 15.8 |
| The limit (s) | 32.4 | 26.5 | 29.5 | 15.1 |
| Trigger to saved: typical; p99 (s) | 4.1; **8.7** | 10.0; **19.1** | 8.2; **23.2** | 0.58; 1.04 |
| The limit, W (s) | 2.6 | 3.1 | 5.8 | 0.06, calculated for both hops |
| Extra attempts | 59 | **209** | 35 | 11 |
| A dark run is usable, after its last trigger (s) | **62** | 56 | 40 | 5.4 |

### Phases

Seconds for one train: half, 90%, last. They come from the traces of 156, 197, 51 and 375 trains.

| | A | B | C | D |
|---|---|---|---|---|
| Until its builder began | 0.04, 0.8, 1.9 | 0.04, 0.08, 6.7 | 0.04, 0.07, 0.09 | 0.05, 0.08, 1.0 |
| Entering the builder | 3.4, 4.8, 8.3 | 4.2, 10.6, 16.2 | 7.6, 11.7, 22.6 | 0.22, 0.35, 0.8 |
| Then, until on storage | 0.3, 1.0, 3.7 | 3.3, 7.0, 10.1 | 0.5, 1.1, 3.6 | 0.27, 0.52, 0.9 |
| Until the verdict was heard | 0.01, 0.06, 0.13 | 0.02, 0.06, 0.14 | 0.01, 0.05, 0.22 | 0.03, 0.06, 0.12 |

Seconds from the first trigger until half, 90% and all of the machines had finished:

| | A | B | C | D |
|---|---|---|---|---|
| Front-ends, sending | 32.3, 34.3, 34.3 | 28.2, 28.9, 29.2 | 30.3, 33.6, 33.8 | 15.2, 15.2, 15.5 |
| Builders, sending | 25.8, 33.1, 34.8 | 24.9, 29.7, 30.2 | Half had no train; 26.8, 34.3 | 15.2, 15.5, 15.7 |
| Storage, receiving | 33.6, 34.8, 36.8 | 30.9, 34.4, **56.2** | 34.1, 35.3, 37.1 | 15.5, 15.5, 15.7 |

### What the machines did

Means for one machine, until 90% of the builders had finished. *Computing* is Trainline's threads and *sending* all else, chiefly the tunnel, both in cores of 4. The host took another 0.3 to 0.6.
A link is *active* in a quarter of a second in which it moves 3 MB.

| | Computing | Sending | Disk busy | Gbit/s | Link active | Otherwise it waited for |
|---|---|---|---|---|---|---|
| A: front-end | 0.15 | 0.57 | 0 | 0.86 out | 94% | Grants |
| A: builder | 0.11 | 0.48 | 0 | 0.43 in | 21% | Its next train |
| A: storage | 0.09 | 0.86 | 4% | 0.97 in | 94% | Pieces |
| B: front-end | 0.22 | 0.81 | 0 | 1.65 out | 88% | Grants |
| B: builder | 0.20 | 0.76 | 0 | 0.82 in | 35% | Storage's grants, or a train |
| B: storage | 0.11 | 1.06 | 6% | 1.40 in | 84% | Its link |
| C: front-end | 0.11 | 0.45 | 0 | 0.51 out | 91% | Grants |
| C: builder | 0.07 | 0.39 | 0 | 0.26 in | 13% | Trains, which were being shed |
| C: storage | 0.06 | 0.67 | 2% | 0.63 in | 84% | Pieces |
| D: front-end; builder; storage | 0.32; 0.27; 0.22 | 0.64; 0.64; 1.21 | 17%, storage | 1.30; 0.59; 1.63 | 97%; 62%; 98% | Not traced |

The last column is inferred from the phases. **No machine is short of CPU. Between machines, what counts is bytes and coordination.**

### Why the last were last

- **A: slower machines, and no help.** In the slowest tenth of entries, the builder was losing 1.1 cores to its host, against 0.15 for all. The traces have 38 races and 42 withdrawals. In the worst traces, nearly every newcomer withdrew within 0.4 s. It would have had to begin from nothing.
- **B: the hall's own insurance.** It was overloaded, and yet took 171 copies. Front-ends sent **1.6 times** the bytes that the trains have.
- **B: whole modules move.** Eleven storage nodes were called slow, and their modules went whole to others. Nodes wrote from 0.3 to 8.6 GB, where an even share is 4.3. Sealing then moved 9.7 GB, and the last node needed 22 s longer than 90%.
- **C: the buffer, and no link.** Four seconds at 3.5 Hz are 14 fragments, or 0.65 GB on a machine of 16. That lasts less than W. So 39% of the trains were shed while the links carried under half of what they did in B.
- **The dark run: constants for everybody.** In A the frames had left the front-ends after 11 s, and those had their constants after 43. The builders needed 53, 58 and 64 s, since each of 112 loads all 2.6 GB. Each then holds 8.6 GB.

## The same hall in the scale model

A throw-away script ran all 227 nodes on one 32-core machine, with frames and links 128 times smaller, so that W is 4.1 s. Each row is one run of 50 s, and no pixel was checked.

| Storage links' load | Fault | Complete | p50; p99, in W | Cores busy |
|---|---|---|---|---|
| About 40% | None | 245 of 250 | 2.4; 7.0, and falling | 36% |
| About 80% | None | 500 of 500 | 8.6; 9.2, and growing | 67% |
| About 80% | Two storage nodes and a builder die | 412 of 500 | 11.6; 31 | |

**That is far worse than the separate machines and the simulator, and the cause is not known.** The links are capped just before the run, so the builders' measures of them begin wrong. Short messages are not scaled down, and the kernel's share of the CPU is high.
Nothing should be tuned by it until it is known how much is the hall's and how much the model's.
