# The hedge: more parity, so that no train waits for its slowest piece

## The problem

A train is saved when all 17 or 19 of its pieces are fsynced, so the slowest storage node sets its time. The
[shared table](limping-storage.md) relieves a slow node, but only after some trains have waited for it. A *hedge* sends more
parity, and calls the train saved as soon as the acknowledged pieces would survive the loss of any one more node.

**No hedge stays the default.** With 18 nodes it takes up to 0.2 s off p99 while a node limps. With 8 nodes and bright frames,
which is the true hall at its hardest, it makes a healthy hall worse.

## What was built

To do without a whole node, a train needs twice as many rows of parity as a node has pieces of it.

| Design | 8 nodes | 18 nodes |
|---|---|---|
| No hedge | 3 rows | 1 row |
| Always | 6 rows: 16% more bytes | 2 rows: 6% more |
| On demand | The same, but only for a train that has waited 1.5 times as long for storage as its builder's last one | Likewise |

The added rows take only the places that sound nodes have left. So with one node relieved or dead, 7 nodes get two more rows and 17 get
none. Late pieces still land: the builder keeps their memory, and storage takes them after the verdict, until the range is placed.
What is missing then is rebuilt. The simulator's checker rebuilds each train from what is on the disks at its verdict, and compares the pixels.

## Method

All figures are from the simulator at commit 4bbb061. None is from real machines.

    git checkout 4bbb061     # Keep a copy of journal/alternatives/ in ../alternatives first.
    git apply ../alternatives/storage/storage-grid.patch ../alternatives/storage/hedge.patch
    # Build the target test_sim. Add ON_DEMAND=1 for the third design.
    HEDGE=3 python3 tests/sim/storage_grid.py build/bin/test_sim 8:0.17,8:0.31,18:0.31 none,noisy,link25

The hall has 16 front-ends and 40 builders, pieces of equal size, and 128 trains in a file, so that it seals under the beam. Each cell pools
three seeds of 400 trains. The *load* is the part of a port that one piece of every train takes: 0.17 for ordinary frames on 10 GbE, 0.31 for bright
ones, and 0.55 for the cloud machines, on which plain TCP carried 13.4 GB/s.

| Fault | Meaning |
|---|---|
| Uneven | The storage links run at 60% to 140% of the usual speed, in even steps |
| Noisy | Uneven, and every 200 ms each link is multiplied by a new log-normal factor, of mean 1 and sigma 0.4 |
| Stalls | Every disk stands still for 0.1 to 0.5 s, on average once in 20 s |
| Dead, link, disk | One node, from train 40 on. Percentages are of what its share needs without a hedge |
| Pauses, flaps | One node is paused for 0.2 s in every 0.5, or cut off for 2 s in every 5 |

The first three are guesses at what shared machines do. They were not fitted to measurements.

## Results

Seconds from trigger to saved: p50; p99; maximum. In brackets, the bytes that builders sent and that disks held at the end, for each byte of the modules' pieces.
No train was lost or partial in any cell with figures. "Over 10 s behind" means that a seed still had open trains 10 s after its last trigger, and was stopped.

| Nodes, load | Fault | No hedge | Always | On demand |
|---|---|---|---|---|
| 8, ordinary | None | 0.40; 0.42; 0.44 (1.19, 1.19) | 0.42; 0.44; 0.45 (1.38, 1.38) | 0.40; 0.42; 0.45 (1.21, 1.20) |
| | Uneven | 0.40; 0.44; 0.47 (1.19, 1.19) | 0.42; 0.47; 0.49 (1.39, 1.36) | 0.40; 0.44; 0.46 (1.21, 1.20) |
| | Noisy | 0.40; 0.61; 0.95 (1.20, 1.19) | 0.42; 0.55; 0.83 (1.40, 1.35) | 0.41; 0.60; 0.71 (1.25, 1.22) |
| | Stalls | 0.40; 0.74; 0.94 (1.21, 1.19) | 0.42; 0.49; 0.73 (1.39, 1.37) | 0.40; 0.55; 0.75 (1.24, 1.21) |
| | Dead | 0.40; 0.83; 0.87 (1.19, 1.20) | 0.41; 0.79; 0.86 (1.32, 1.33) | 0.40; 0.80; 0.84 (1.22, 1.23) |
| | Link at 75% | 0.40; 0.54; 0.87 (1.21, 1.19) | 0.41; 0.46; 0.48 (1.34, 1.32) | 0.40; 0.46; 0.52 (1.23, 1.20) |
| | Link at 25% | 0.40; 0.49; 0.83 (1.20, 1.19) | 0.41; 0.46; 0.53 (1.33, 1.32) | 0.40; 0.45; 0.51 (1.22, 1.20) |
| | Disk at 50% | 0.40; 0.49; 0.74 (1.21, 1.19) | 0.41; 0.47; 0.50 (1.34, 1.32) | 0.40; 0.47; 0.51 (1.23, 1.21) |
| | Two links at 60% | 0.40; 0.94; 1.50 (1.19, 1.19) | 0.41; 0.57; 1.12 (1.26, 1.25) | 0.40; 0.64; 0.72 (1.22, 1.21) |
| | Pauses | 0.40; 0.50; 0.56 (1.21, 1.19) | 0.41; 0.46; 0.49 (1.35, 1.32) | 0.40; 0.47; 0.50 (1.23, 1.20) |
| | Flaps | 0.40; 0.46; 0.54 (1.20, 1.19) | 0.41; 0.46; 0.49 (1.33, 1.32) | 0.40; 0.45; 0.47 (1.22, 1.20) |
| 8, bright | None | 0.71; 0.77; 0.86 (1.19, 1.19) | 0.78; 1.96; 2.21 (1.40, 1.34) | 0.71; 0.78; 0.83 (1.21, 1.20) |
| | Uneven | 2.59; 6.12; 6.95 (1.22, 1.20) | 2.53; 5.16; 6.22 (1.34, 1.32) | 1.22; 5.79; 6.54 (1.26, 1.24) |
| | Noisy | 3.02; 10.09; 10.35 (1.26, 1.25) | 2.78; 7.29; 8.03 (1.38, 1.41) | 2.67; 5.77; 6.43 (1.29, 1.30) |
| | Stalls | 0.71; 1.02; 1.13 (1.20, 1.19) | 0.77; 1.04; 1.37 (1.39, 1.33) | 0.71; 0.93; 0.99 (1.22, 1.21) |
| | Dead | 1.64; 2.38; 2.52 (1.20, 1.21) | 1.64; 1.71; 1.79 (1.32, 1.33) | 1.65; 1.75; 1.89 (1.23, 1.23) |
| | Link at 75% | 0.72; 0.97; 1.38 (1.22, 1.19) | 0.75; 2.07; 2.36 (1.34, 1.31) | 0.73; 2.58; 2.90 (1.25, 1.22) |
| | Link at 25% | 0.72; 1.09; 1.36 (1.21, 1.19) | 0.75; 4.36; 4.57 (1.30, 1.32) | 0.72; 1.03; 1.14 (1.23, 1.21) |
| | Disk at 50% | 0.72; 0.98; 1.21 (1.21, 1.19) | 0.74; 0.90; 1.01 (1.30, 1.27) | 0.72; 0.87; 0.99 (1.23, 1.21) |
| | Two links at 60% | 0.73; 2.43; 3.48 (1.22, 1.19) | 0.75; 3.10; 3.99 (1.29, 1.28) | 0.72; 1.00; 1.17 (1.21, 1.21) |
| | Pauses | 0.72; 0.96; 1.34 (1.21, 1.19) | 0.75; 2.83; 3.02 (1.34, 1.31) | 0.72; 0.88; 1.03 (1.24, 1.20) |
| | Flaps | 0.72; 0.98; 1.23 (1.20, 1.19) | 0.83; 2.88; 3.13 (1.34, 1.33) | 0.73; 2.27; 2.39 (1.25, 1.23) |
| 18, ordinary | None | 0.36; 0.38; 0.39 (1.06, 1.06) | 0.37; 0.39; 0.41 (1.12, 1.12) | 0.36; 0.38; 0.38 (1.07, 1.06) |
| | Uneven | 0.36; 0.38; 0.39 (1.06, 1.06) | 0.37; 0.40; 0.40 (1.12, 1.12) | 0.36; 0.38; 0.39 (1.07, 1.06) |
| | Noisy | 0.36; 0.38; 0.42 (1.06, 1.06) | 0.37; 0.40; 0.42 (1.12, 1.12) | 0.36; 0.38; 0.40 (1.07, 1.06) |
| | Stalls | 0.37; 0.73; 0.81 (1.09, 1.06) | 0.38; 0.65; 0.90 (1.13, 1.11) | 0.36; 0.58; 0.74 (1.08, 1.07) |
| | Dead | 0.36; 0.45; 0.49 (1.06, 1.07) | 0.36; 0.47; 0.52 (1.07, 1.07) | 0.36; 0.46; 0.55 (1.07, 1.07) |
| | Link at 75% | 0.36; 0.46; 0.66 (1.07, 1.06) | 0.36; 0.39; 0.40 (1.08, 1.07) | 0.36; 0.40; 0.42 (1.08, 1.06) |
| | Link at 25% | 0.36; 0.41; 0.76 (1.07, 1.06) | 0.36; 0.39; 0.40 (1.07, 1.07) | 0.36; 0.40; 0.43 (1.07, 1.07) |
| | Disk at 50% | 0.36; 0.40; 0.67 (1.07, 1.06) | 0.36; 0.39; 0.40 (1.08, 1.07) | 0.36; 0.39; 0.43 (1.08, 1.06) |
| | Pauses | 0.36; 0.50; 0.52 (1.07, 1.06) | 0.37; 0.39; 0.40 (1.10, 1.09) | 0.36; 0.50; 0.50 (1.08, 1.07) |
| | Flaps | 0.36; 0.42; 0.47 (1.07, 1.06) | 0.36; 0.39; 0.40 (1.07, 1.07) | 0.36; 0.40; 0.44 (1.07, 1.06) |
| 18, bright | None | 0.63; 0.67; 0.69 (1.06, 1.06) | 0.66; 0.70; 0.70 (1.12, 1.12) | 0.63; 0.67; 0.68 (1.07, 1.06) |
| | Uneven | 0.63; 0.67; 0.68 (1.06, 1.06) | 0.66; 0.70; 0.71 (1.12, 1.12) | 0.63; 0.67; 0.68 (1.07, 1.06) |
| | Noisy | 0.63; 0.72; 0.78 (1.06, 1.06) | 0.66; 0.70; 0.72 (1.12, 1.12) | 0.63; 0.71; 0.80 (1.07, 1.06) |
| | Stalls | 0.64; 1.01; 1.10 (1.07, 1.06) | 0.66; 0.83; 1.10 (1.14, 1.13) | 0.64; 0.88; 0.99 (1.08, 1.07) |
| | Dead | 0.64; 0.80; 0.96 (1.06, 1.07) | 0.64; 0.82; 0.95 (1.07, 1.07) | 0.64; 0.81; 0.91 (1.07, 1.07) |
| | Link at 75% | 0.64; 0.84; 1.02 (1.07, 1.06) | 0.64; 0.68; 0.72 (1.08, 1.07) | 0.64; 0.69; 0.80 (1.08, 1.06) |
| | Link at 25% | 0.63; 0.83; 1.08 (1.07, 1.06) | 0.63; 0.68; 0.74 (1.08, 1.07) | 0.63; 0.68; 0.72 (1.07, 1.06) |
| | Disk at 50% | 0.63; 0.87; 1.14 (1.07, 1.06) | 0.64; 0.69; 0.74 (1.08, 1.07) | 0.63; 0.69; 0.74 (1.08, 1.06) |
| | Pauses | 0.64; 0.80; 0.81 (1.07, 1.06) | 0.66; 0.70; 0.79 (1.11, 1.11) | 0.64; 0.69; 0.72 (1.08, 1.06) |
| | Flaps | 0.63; 0.68; 0.70 (1.07, 1.06) | 0.63; 0.68; 0.71 (1.07, 1.07) | 0.63; 0.68; 0.70 (1.07, 1.06) |
| 18, cloud | None | 1.12; 1.39; 1.74 (1.06, 1.06) | 1.18; 1.42; 1.82 (1.12, 1.12) | 1.12; 1.44; 1.81 (1.07, 1.06) |
| | Noisy | Over 10 s behind | 2.79; 9.01; 9.82 (1.31, 1.23) | Over 10 s behind |
| | Stalls | 1.12; 1.56; 1.82 (1.07, 1.06) | 1.18; 1.49; 1.83 (1.12, 1.12) | 1.12; 1.52; 1.82 (1.08, 1.06) |

## Why no hedge

- **It costs a healthy hall time.** The added rows share the builder's port with the others, so p50 rises by 0.01 to 0.07 s.
- **With 8 nodes and bright frames, it uses up the headroom.** The links go from 74% to 85% full, and to 93% once a node is relieved. With no fault, the
  coordinator then published 11 tables in a run instead of 1, and the seeds' p99 ranged from 0.88 to 2.04 s. With a link at 25%, the run took up to 19 s to seal, against none.
- **It does nothing for the worst cells.** Uneven or noisy links near capacity are short of bandwidth in the right places, and more bytes cannot cure that.
  [Weighing nodes by speed](no-homes.md) does.
- **Where it wins, little is at stake.** With 18 nodes, one limping node never held a train beyond 1.14 s without a hedge. The hedge hides the trains before the
  table reacts, and brings that to 0.79 s.
- **It changes what a verdict means.** The layout names pieces that may not exist yet, and storage must take pieces of closed trains. Readers of a
  fresh train would have to rebuild, which was not tested, and neither was a builder's death with late pieces.

If those tenths of a second come to matter, build the hedge **on demand**. It sends 0.5% more in a healthy hall of 18 and 1.6% more with 8, leaves p50 alone, and has
most of the gain. It also had the best result for two links at 60% with bright frames. But with 8 nodes and bright frames it more than doubled p99 in two cells
(a link at 75%, and flaps), and the cause was not found.

## Wrong guesses

| Guess | What happened |
|---|---|
| With noisy nodes, the slowest of 18 flows sets the time, so the hedge wins with no fault | It gained 0.02 s of p99 with bright frames, and lost 0.03 s of p50. A piece streams while the train enters its builder, which takes most of the time and hides a slow link. Only disk stalls show the expected gain |
| The hedge on demand is harmless only with 18 nodes: with 8 it gave a p99 of 1.73 s with no fault | That was a bug in the patch. It stopped sending once an earlier layout was whole, although the verdict named the larger one. Sealing then rebuilt the missing rows, and storage nodes sent each other 17% of the run's bytes. Fixed, p99 is 0.78 s. Late pieces must indeed land |
| The simulator's usual frames will do | They make a train's largest piece, and so its parity, 1.28 times the mean. The grid uses frames of pure noise, and sets the ports to suit |
