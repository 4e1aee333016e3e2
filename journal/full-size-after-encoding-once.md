# The main job at full size, after encoding once

## The questions, written before the machines were borrowed

Since [the table of 0.6.0](full-size-0.6.0.md), the buffer is sized in bytes, modules are dealt by turns, copies are paid from an allowance, front-ends encode, and builders load no constants. Each was tried only in the simulator or on one machine. One machine carries under a third of the rate and has no links, and its scale model disagrees with separate machines.

1. Where does the time go now, at about 70% of plain TCP and at the target's rate, and why are the last ones last?
2. Are bright frames still shed while the links are idle?
3. What do two lost storage machines, a builder and a control node cost at 80% load?
4. How long does a dark run need until it is usable?

A link carries the same with 2 to 8 cores, so the rate needs a machine for each of the 227 nodes. They have 4 cores, as for 0.6.0, so that the tables can be compared.

## What was run

Commit 9fcd1b68, with `bench/hosts`, which prints these tables from the hall's own figures. Each column is **one run**. It cost 418 core-hours, 30 of them for a start that I botched.
The machines were cloud VMs whose links are tunnels that use their own cores. Speeds vary between runs, and processors by up to a factor of 2.
Settings were the defaults, but for `buffer_s = 4`, as for 0.6.0. Blocks were off.

**These machines were slower than those of 0.6.0's table, and 0.6.0 was not run on them.** So the two tables do not show which version is quicker.
Plain TCP in the hall's pattern carried 14.9 GB/s of input over 15 s before A, 17.8 over 40 s after it, and 15.2 over 30 s after E. For 0.6.0 it had carried 22.1. Loads are shares of 17.8, and may well have been higher.

**W** is 3.2 s: the time in which plain TCP brought one train into one builder while nothing else moved. For bright frames it is 5.8 s, by calculation. A run's limit is W plus the longer of its beam and its bytes at 17.8 GB/s.

In F, two storage machines were destroyed 18 s into the run, a builder's after 28 s, and control-0's after 36 s. E is A again, but with `takeover_s = 1.5` in place of 0.3.

| | A: 15.5 GB/s | B: 21.4 GB/s | C: bright, 7.5 GB/s | E: A, more patient | F: 14.2 GB/s, four machines lost |
|---|---|---|---|---|---|
| Load | 87% | 120% | 76%, calculated | 87% | 80% |
| Beam (s) | 59.8 | 24.9 | 39.7 | 44.8 | 59.8 |
| Complete trains | All 360, **falling behind** | All 208, falling behind | **107 of 116**, and 9 partial | All 270 | All 330 |
| Until the last verdict; sealed (s) | 73.2; **111.7** | 42.9; **over 95** | 57.2; 60.2 | 52.0; 54.7 | 69.0; **143.2** |
| The limit (s) | 63.0 | 33.2 | 45.5 | 48.0 | 63.0 |
| Trigger to saved: typical; p99; slowest (s) | 8.9; **17.3**; 24.4 | 12.1; 22.5; 27.2 | 15.8; **28.2**; 29.0 | 7.4; **14.3**; 14.9 | 6.9; **12.8**; 16.3 |
| Bytes that front-ends sent, for each one saved | 1.02 | 1.05 | 1.08 | 1.01 | 1.03 |
| Extra attempts | 43 | 55 | 112 | 7 | 58 |
| Times that a node's pieces were parked | **2,625** | **2,607** | 414 | 219 | 1,194 |
| Moved or rebuilt by storage (GB) | **28.3** | 17.1, unfinished | 1.1 | 0.8 | 13.4 |
| Written by one node, least to most (GB) | 3.6 to 15.9 | 0.4 to 9.5 | 0.7 to 8.0 | 1.4 to 10.6 | 1.5 to 13.3 |
| A dark run of 10 trains is usable, after its last trigger (s) | **17.7** | **47.5** | **36.0** | **48.4** | **21.3** |
| Pixels of every twentieth train | Right | Not checked | Right | Not checked | Right |

### Phases

Seconds for one train: half, 90%, last.

| | A | B | C | E | F |
|---|---|---|---|---|---|
| Until its builder began | 0.03, 0.06, 2.6 | 0.03, 0.07, 12.9 | 0.04, 1.5, 18.3 | 0.01, 0.03, 3.1 | 0.01, 0.8, 12.0 |
| Entering the builder | 7.2, 9.7, 13.8 | 10.2, 14.9, 22.6 | 13.9, 23.6, 27.6 | 5.6, 8.0, 13.2 | 5.1, 7.2, 10.2 |
| Then, until on storage | 1.1, 7.7, 11.8 | 1.0, 5.6, 11.0 | 0.4, 2.4, 4.7 | 1.5, 3.3, 8.6 | 1.0, 2.7, 6.3 |
| The verdict | 0.01, 0.03, 0.17 | 0.02, 0.05, 0.10 | 0.02, 0.04, 7.5 | 0.01, 0.03, 0.07 | 0.01, 0.04, 0.73 |

Seconds from the first trigger until half, 90% and all of the nodes had moved their last frames:

| | A | B | C | E | F |
|---|---|---|---|---|---|
| Front-ends | 65.0, 66.9, 67.0 | 34.9, 39.5, 39.7 | 53.3, 56.4, 56.9 | 48.4, 51.0, 51.3 | 66.6, 68.1, 68.2 |
| Builders | 58.2, 72.4, 73.1 | 33.5, 40.3, 42.8 | 49.4, 53.7, 57.1 | 43.2, 49.4, 51.9 | 57.9, 65.0, 69.0 |
| Storage | 112.2, 112.5, 112.5 | Unfinished at 95 | 61.0, 61.0, 61.1 | 55.1, 55.1, 55.4 | 143.8, 144.0, 144.5 |

Storage's row hides its tail, since background traffic between the nodes counts too. `status` showed the sealing of A and F waiting for single nodes.

### What the machines did

Means for one node, over 90% of the beam. Computing and waiting for a core are in cores of 4, and leave out the tunnels.

| | Computing | Waiting for a core | Disk busy | Gbit/s in; out |
|---|---|---|---|---|
| A: front-end | 0.29 | 0.07 | | 0; 0.94 |
| A: builder | 0.09 | 0.02 | | 0.47; 0.55 |
| A: storage | 0.11 | 0.05 | 7% | 1.10; 0 |
| A: control | 0.26 | 0.04 | | |
| B: front-end; builder; storage | 0.44; 0.11; 0.14 | 0.14; 0.03; 0.07 | 7% | 1.23 out; 0.61 in; 1.36 in |
| C: the same | 0.32; 0.07; 0.09 | 0.13; 0.02; 0.04 | 4% | 0.81 out; 0.40 in; 0.88 in |
| E: the same | 0.28; 0.08; 0.10 | 0.07; 0.02; 0.04 | 6% | 0.93 out; 0.46 in; 1.00 in |
| F: the same | 0.27; 0.08; 0.12 | 0.06; 0.02; 0.06 | 6% | 0.88 out; 0.44 in; 1.02 in |

No node is short of CPU or disk. Trains wait for links. How long each link was idle was not measured this time.

## The answers

1. **The rate holds, and the delay does not.** No train was lost in any run, and at 120% load front-ends sent 1.05 bytes for each one saved, where the aim is 1.1. But a typical train needs 1.6 to 2.3 W just to enter its builder, and p99 is 4 to 5.4 W, where the aim is 1.5 to 2. The target's 25.8 GB/s was not tried, since these links carry far less.
2. **Bright frames are no longer shed**, but the hall fell behind at 76% load. Nine trains lacked a module because "the front-end did not answer", with no fault injected. That was not traced. Trains waited longest for frontend-12.
3. **Four lost machines cost no train**, and the delay stayed level. The slowest train took 5.1 W, where the aim is 2.6. Sealing then took 74 s, in which the two lost nodes' shares were rebuilt.
4. **A dark run needs 5.5 to 15 W**, where the aim is 2. It took 62 s in 0.6.0. Why it varies so was not traced.

### Why the last were last

- **Builders take sound storage nodes for silent.** One of A's slowest trains had its pieces parked 40 times within six seconds, on 28 nodes, 36 times because they "were silent". Plain TCP's round trip under load was 0.2 s at the median and 0.8 s at worst, and a node has 0.3 s to answer. The likely story is that a builder's pings wait behind its own pieces, and each parking sends more of those. **E tested that: with 1.5 s, parkings fell twelvefold, sealing moved 0.8 GB in place of 28, and the hall kept up.** It was a later and shorter run, so the machines may have differed too.
- **Sealing waits for whoever gathers.** Parked pieces and the modules of relieved nodes are moved after the run, to few nodes. It took 39 s in A, and did not end within 50 s in B.
- **A few storage machines are slow.** Storage-3, 23, 34, 35 and 40 were named in two or more runs. Relieving them gave about six others nearly twice their share in E, probably because their modules still moved whole.
- **Entering a builder takes twice W even so.** The cause is not known. The builders may be slower than the one that was timed, or share their cores with the pieces that they send.

## What to do next

1. Let the time after which a storage node counts as silent follow the builder's measured round trips, and do not count the time in which its own link is full. A longer `takeover_s` is no fix, since it slows every takeover on fast links.
2. Seal pieces where they lie, or gather them during the run.
3. Deal a relieved node's module by turns also where only one or two are slow.
4. Time each builder's intake beside plain TCP on the same machine, with and without its sending. That needs a dozen machines.
