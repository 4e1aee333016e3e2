# The main job at full size: release 0.7.0

## The questions, written before the machines were borrowed

Since [the last table](full-size-after-encoding-once.md), blocks, [timeouts that follow the lag](lag.md), [sealing where pieces lie](sealing-where-pieces-lie.md) and the veto have come in.
[A hall of 16 modules](lag-on-separate-machines.md) could not show whether the false parkings have ended, since only the full hall has round trips of over 0.3 s. One machine has no links.

1. At 80% and 90% of plain TCP, does the hall keep up and lose nothing, with ordinary and bright frames, also while four machines are lost? How long do trains take, in W, and why are the last ones last?
2. How many bytes do front-ends send for each one saved, at 120%?
3. How long do sealing and a dark run take, and the slowest train of five bright seconds?

That needs a machine for each of the 227 nodes, and one for the client. They have 4 cores, as in the earlier tables.

## What was run

Commit dac7f33e, as a release build, with `bench/hosts`. Later changes of 0.7.0 did not run at this size. Each column is **one run**. It took 23 minutes, and 349 core-hours.
The machines were cloud VMs whose links are tunnels that use their own cores. **Speeds vary between runs, and processors by up to a factor of 2.**
Frames were synthetic, and stored with offset correction. Settings were the defaults, but for `buffer_s = 4`, as in the earlier tables.

**Plain TCP** in the hall's pattern carried **24.5 GB/s** of input over 40 s before the runs, and **20.8** over 40 s after them. Its round trips took 90 and 98 ms at the median, and 0.39 s at worst.
Loads are shares of 24.5. Of 20.8, "80%" is 94% and "90%" is 106%. For bright frames they are calculated, with 1.81 times the bytes.

**W is 5.2 s**, and 9.3 s for bright frames by calculation. Plain TCP brought one train into each of five builders in 4.75 to 5.36 s, while nothing else moved.
The hall's own median was shorter, 4.6 s, so this W flatters by a ninth. A run's limit is W plus the longer of its beam and its bytes at plain TCP's rate.

With *faults*, two storage machines were cut off for good 18 s into the run, a builder's after about 28 s, and control-0's after about 37 s. They were cut off silently, and could still reach each other.
Only A began with a warm-up run. The runs came in the order A, E, F, C, B, D.

**0.6.0 was not run on these machines.** Its figures are from [others](full-size-0.6.0.md), with 22.1 GB/s and a W of 3.4 s. The same seconds are fewer W here.

### Beside the aims

| | Aim | 0.6.0 | Now | |
|---|---|---|---|---|
| Steady rate through the faults, ordinary | 90% of plain TCP | 70%, with no fault | 90% for a minute with nothing lost, but the median grew by 1.5 s | **Not shown to be steady** |
| The same, bright | 90% | Lost 39% of the trains at 76% | 90% with nothing lost, and the median grew by 1.0 s | **Not shown to be steady** |
| Trigger to saved at 80%, healthy: p99 | 1.5 W | 2.6 W, at 70% | 2.0 W | **Missed** |
| The same through the faults: p99; slowest | 2 W; 2.6 W | | 1.95 W; 2.1 W | Met, narrowly |
| Bytes sent at 120%, for each one saved | 1.1 | 1.6 | 1.00 | Met |
| Last verdict to sealed, with no fault | 1 W | Up to 26 s | 0.2 to 0.9 W | Met. Gathering ends after up to 3.2 W |
| The same after the faults | 1 W | | 2.8 to 5.5 W | **Missed** |
| A dark run, from its last trigger to usable | 2 W | 18 W | 2.8 and 4.3 W | **Missed** |
| Five bright seconds at 85%: slowest train | 1.3 times the floor | 2.7 | 1.26 | Met, narrowly |

**Not run:** 90% with no fault; bright frames for a minute with no fault, or at 80%; a steady 25.8 GB/s, which plain TCP did not carry; and any repeat.

### The runs

| | A: 80% | B: 80%, faults | C: 90%, faults | D: bright, 90%, faults | E: 120% | F: bright, 85% |
|---|---|---|---|---|---|---|
| Input (GB/s) | 19.6 | 19.6 | 22.0 | 12.1 | 29.5 | 11.5 |
| Beam (s) | 59.9 | 59.9 | 59.9 | 59.8 | 24.9 | 4.7 |
| Complete trains | All 456 | All 456 | All 510 | All 282 | All 285 | All 22 |
| Until the last verdict (s) | 65.1 | 65.7 | 68.4 | 73.2 | 37.5 | 15.6 |
| The limit (s) | 65.0 | 65.0 | 65.0 | 69.1 | 35.2 | 14.1 |
| Until sealed; gathered (s) | 66.5; 69.9 | **80.3**; 86.3 | **96.6**; 102.5 | **120.5; 149.0** | 42.0; 53.8 | 17.2; 17.3 |
| Trigger to saved: typical; p99; slowest (s) | 6.4; 10.4; 10.8 | 6.1; 10.1; 10.7 | 8.2; 12.3; 15.6 | 14.4; 19.4; 19.7 | 12.6; 16.6; 16.9 | 10.7; 11.8; 11.8 |
| Growth of the median, from the second quarter to the last (s) | -0.3 | **0.9** | **1.5** | **1.0** | 4.8 | -0.2 |
| Bytes that front-ends sent, for each one saved | 1.00 | 1.01 | 1.01 | 1.01 | 1.00 | 1.01 |
| Extra attempts | 14 | 17 | 28 | 14 | 9 | 1 |
| Parkings | 648 | 828 | 2,296 | 952 | 2,605 | 41 |
| Moved or rebuilt by storage (GB) | 3.4 | 9.7 | 32.8 | 25.6 | 22.4 | 0.3 |
| Written by one node: median; most (GB) | 10.8; 12.8 | 11.1; 13.7 | 12.9; 15.7 | 13.1; 15.8 | 7.3; 9.5 | 0.9; 1.6 |
| The dark run's trains | 10 | 3 | 3 | 3 | 3 | 10 |
| It was saved; usable, after its last trigger (s) | 10.2; 14.4 | 6.2; 9.3 | 7.3; 12.2 | 5.9; 9.9 | 11.1; 15.5 | 12.8; 22.0 |
| `verify`, and every twentieth train's pixels | Right | Right | Not checked | I ended the check early | Not checked | Not checked |

The tool calls a run flat if its median grows by 0.25 s at most. In B to D the faults come in that same stretch, so a minute cannot tell a longer queue from one that goes on growing.

### Phases

Seconds for one train: half, 90%, last.

| | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| Until its builder began | 0.02, 0.03, 2.2 | 0.02, 0.03, 2.0 | 0.02, 0.03, 5.5 | 0.03, 0.10, 3.9 | 0.02, 0.05, 1.2 | 0.02, 0.03, 1.6 |
| Entering the builder | 4.6, 5.6, 8.7 | 4.9, 5.6, 9.6 | 4.6, 5.9, 11.5 | 8.7, 9.7, 16.7 | 4.9, 5.6, 9.9 | 9.2, 10.8, 11.5 |
| Then, until on storage | 1.6, 3.3, 6.8 | 1.1, 2.6, 4.5 | 3.1, 5.1, 8.8 | 5.6, 9.7, 11.6 | 7.5, 10.2, 12.6 | 1.5, 2.8, 3.1 |
| The verdict | 0.00, 0.01, 0.04 | 0.01, 0.03, 0.08 | 0.01, 0.05, 0.35 | 0.02, 0.06, 0.34 | 0.01, 0.04, 0.12 | 0.01, 0.03, 0.04 |

Seconds from the first trigger until half, 90% and all of the nodes had moved their last frames:

| | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| Front-ends | 62.1, 64.6, 64.8 | 62.7, 64.8, 65.0 | 63.6, 67.1, 67.3 | 65.2, 70.6, 71.1 | 27.7, 29.9, 29.9 | 10.3, 15.3, 15.3 |
| Builders | 58.2, 64.0, 65.0 | 59.1, 65.1, 65.5 | 62.9, 66.3, 68.4 | 63.1, 72.3, 72.8 | 34.0, 37.1, 37.5 | 12.9, 14.4, 15.6 |
| Storage | 70.2, 70.2, 70.4 | 86.5, 86.7, 86.8 | 102.9, 103.0, 103.1 | 149.3, 149.6, 149.9 | 54.0, 54.2, 54.2 | 17.6, 17.6, 17.7 |

Storage's row hides its tail, since background traffic counts too. The links' own counters show it, [below](#what-stands-in-the-way).

### What the machines did

Means for one machine over 90% of the beam. *Computing* is Trainline's threads, and *sending* all else, chiefly the tunnel, both in cores of 4. The host took another 0.2 to 0.4.
A link is *active* in a quarter of a second in which it moves 3 MB. The machines' own counters were sampled beside the benchmark.

| | Computing | Sending | Disk busy | Gbit/s | Link active | Otherwise it waited for |
|---|---|---|---|---|---|---|
| A: front-end | 0.23 | 0.60 | | 1.19 out | 98% | |
| A: builder | 0.07 | 0.65 | | 0.59 in, 0.66 out | 41% | Its next train |
| A: storage | 0.09 | 1.12 | 4% | 1.32 in | 92% | Pieces |
| B: front-end; builder; storage | 0.22; 0.07; 0.15 | 0.59; 0.65; 1.13 | 5% | 1.22 out; 0.61 in; 1.41 in | 97%; 38%; 93% | |
| C: the same | 0.27; 0.08; 0.17 | 0.66; 0.75; 1.20 | 6% | 1.36 out; 0.68 in; 1.56 in | 97%; 52%; 92% | Builders: also storage's grants |
| D: the same | 0.34; 0.08; 0.10 | 0.63; 0.70; 1.17 | 4% | 1.30 out; 0.65 in; 1.50 in | 95%; 49%; 89% | The same |
| E: the same | 0.41; 0.10; 0.11 | 0.74; 0.89; 1.25 | 5% | 1.71 out; 0.85 in; 1.63 in | 94%; 65%; 92% | The same |

The last column is inferred from the phases. Control nodes computed 0.16 to 0.33 cores. Plain TCP had given the median storage machine 1.65 Gbit/s before the runs, and 1.38 after them.

## The answers

1. **No train was lost or partial, and the last verdict came within 1.11 times the limit.** Entering a builder now takes W at every load, where it took 2 W. What is left is the wait for storage's links.
2. **Insurance no longer feeds an overload.** At 120%, front-ends sent each byte once, and the hall took 9 extra attempts.
3. **Builders hardly take sound nodes for silent.** Of the 945 lines on parking in A's logs, 2 name silence. But round trips were half as long as in the last table, and the median lag was 0.05 s or less. So [the lag](lag.md) is still not shown to work on the deepest queues.

## What stands in the way

**The healthy p99: storage machines that slow down for some seconds.** In A, the three nodes that took least, 0.6 to 0.7 Gbit/s against a median of 1.46, were losing 0.9 to 1.3 cores to their hosts, against 0.25.
Such nodes come and go: the hall named at least eight. Each is relieved, rests and is tried again, and the others take up to 2.2 Gbit/s meanwhile. Each of the five slowest trains had pieces parked on two to seven nodes, and four of them needed 4.6 to 6.8 s after their last fragment.
A relieved node takes next to nothing for up to 20 s, though it had 40% to 85% of the others' speed when it was relieved. Letting it keep that part is the next thing to try.

**Slow builders** made the slowest trains of B, which needed 9.5 s to enter. In the two traces that I read, each newcomer that raced them withdrew within 0.3 s. C's slowest train lost 5.5 s with the builder that was cut off.

**A steady 90% through the faults.** Without two nodes, the median storage link carried 1.68 Gbit/s in C, and 1.66 in D. That is what plain TCP gave it at best. So there is nothing to spare for a slow node.

**Sealing after a loss: each rebuild reads a whole train, and the last ones use few nodes.**

| After the last verdict | B | C | D |
|---|---|---|---|
| Taken in by all storage nodes (GB) | 121 | 264 | 272 |
| The time for that, at the best rate that they reached together (s) | 9 | 17 | 24 |
| Until sealed; gathered (s) | 15; 21 | 28; 34 | 47; 76 |
| Nodes that took in over 1 Gbit/s, in each 4 s | 50, 40, 14, 3, 2 | 47, 41, 37, 28, 19, 12, 5, 11, 2 | 29, 25, 26, 11, 9, 7, 7, 7, 5, 1, 1, 1, then 21 and fewer |

So the bytes alone need 1.7 to 3.2 W, and the tails make that two or three times as long. In D, one node worked alone for 12 s, and gathering began only after it.

**The dark run.** Its ten trains need 2.0 and 2.5 W to be saved, and the constants another 4 and 9 s. With three trains it was usable after 1.8 to 3.0 W. Neither part was traced. These were each hall's first trains.

## Also seen

- [A machine that had gone was called a slow link](bugs/storage/a-lost-machine-was-called-a-slow-link.md) for the rest of the run. That is mended.
- About 40 s into B and C, several sound storage nodes took in almost nothing for 0.5 to 1.2 s, and builders parked their pieces 48 and 319 times. Their kernels' CPU time rose meanwhile. It cost no train, and A and D had no such moment.
  The first range was being sealed then, so my guess is that a rebuild's first touch of a train's 1.1 GB holds up the node's loop. The control node had also just been cut off. It was not traced.
