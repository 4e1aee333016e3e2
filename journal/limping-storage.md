# A storage node that limps

## The problem

In 0.2.0 a dead storage node cost no train and no time, but a slow one cost both. On separate machines one link at three
quarters of its share took p99 from 1.9 to 11.4 s and made trains partial, with a spare node idle. There were three causes:

1. Each builder judged alone which node was slow, and forgot in 10 s. With 40 builders, nearly every train found out afresh.
2. A module's home was `module % storage`, so sealing sent every parked piece back to the slow node.
3. The spare took all that was parked, and its disk filled while the others had room.

## What was built

| Part | Replaces |
|---|---|
| Builders time each piece, and storage nodes time their link and disk. The coordinator compares (`StorageHealth`) | `park_laggards`, `keeping_pace`, `rate_of` and `avoid` in each builder |
| A table in the catalog (`TablePlanner`, `apportion`) | `module % storage`, and parity by train ID |
| Each verdict records its layout, and a range's files are cut where the pieces landed (`choose_homes`) | Bringing parked pieces home, and `Arrears`, which kept room for them |
| A forecast for disks that fill together | A search over ever smaller sets of nodes, and most of `without_full_nodes` |

[The hedge](hedge.md) and [having no homes](no-homes.md) were built too.

## Choices

**Who measures.** The first plan had each storage node report how long offered bytes wait for it. It was dropped on paper. A paused
process does not see the offers that wait in its sockets, and a node whose link is down reports nothing. Builders see both, so they
time the wait, and draw no conclusion. The storage node only says how fast its link and disk are while they have work.

**Files are cut from the verdicts, not from the table.** The table is advice, and builders park without it when the control nodes are
down. So sealing looks at where pieces are: for each module, each node gets the stretch in which it has the most already. That also
serves runs of 0.2.0, whose verdicts have no layout and are taken to have the old one.

**One file for each module, range and node.** A module that went from A to B and back would need two files on A, and so a new key in
every stored record. Instead a module does not return to a node within a range. A recovered node takes parity at once, and modules
with the next range. This also bounds what a flapping node can do: at most six files for a module and range.

**Spare pieces stay in a sealed module file.** A piece that reached the old node after the cut may only be deleted under keep promises,
which come after the file is visible. Sealing it again would change it under its readers. So it stays, unlisted. It is a piece or two
for each change of the table.

**A trial uses spare pieces, at a whole share.** Three ways were weighed, and only the last was built:

| Way | Why not |
|---|---|
| Give real parity, a little more each second | At 5% of its share a node needs 0.8 s for one piece. Each try would cost a slow train, and p99 over 750 trains allows seven |
| One spare piece now and then | A node at 90% passes that, and then falls behind with its share |
| A whole share of spare pieces, as parity of an attempt that never wins | Built. Storage needs no new call: sealing drops them like any losing attempt |

**A relieved node rests if it can.** With one of eight out, the rest have 21 places for 19 pieces, just as when it is dead. It carries a part only
if the others would be too slow for what they then get.

## What went wrong on the way

Each step was measured in the simulator's capped hall (`limping_storage_test.cpp`), in which a piece of every train takes 30% of a port, or in
`bench/scale limp`.

| Guess | What happened | Now |
|---|---|---|
| A node is slow if pieces wait twice as long for it | With one of eight out, two nodes have three modules and the rest 2.6 pieces. Those two were relieved, which needed a fourth row of parity. In the simulator a mere dead node then took the slowest train from 2.4 to 4.3 s. With real processes and bright frames, two or three healthy nodes were named | It must also be slower than the others while it has work |
| That speed tells how much a node can take | It includes waiting for busy builders. A healthy node on trial read 78% of the others', and one with 57% of their link read 72% | Speed is only a veto. The longer the wait, the less it counts |
| A carrying node can be tried with spare pieces on top | They took its link from its real pieces. All waits grew, so it passed, got a whole share, and the hall swung: median 4.6 s | It gets no spare pieces. With the allowance put right too (below), the median is 0.8 s |
| A carrying node has recovered once its speed is near what the others take in | In a long random test, healthy nodes with little to carry read 45% to 70%, since they mostly waited for busy builders. None passed, and after seven minutes four of eight were relieved | While its waits are shorter than the others', its allowance follows its speed upwards. It passes by taking a whole share |
| Slow nodes must carry a part whenever resting takes another row of parity | On separate machines two of 18 were slow, one of them by itself. Each carried half of the parity, and p99 was 3.5 s | They rest if the others' measured speed allows it |
| The allowance is speed over piece size | It used the size on disk, with padding, which halved it for small pieces and forced a fourth row | The size on the wire |
| The cause is the stage with more bytes waiting | Early in a trial a slow disk had fewer than the link, and was called a slow link | The stage that is slower while it has work, since the other has idle time. In doubt it is the disk: on cloud machines a link always seems busy |
| 25 ms more on average is late | With 18 nodes, one that gets only parity always waits 50 ms more, since parity is sent last | 75 ms, or 25 ms if it has been pausing |
| Spare pieces that wait for a slow disk are harmless | They were written as one batch, which at 5% took over 3 s. The node then counted as stalled, and its share was rebuilt | They are dropped when the trial ends, and real ones when their builder cancels them |
| Without a table, a builder may park again and again | Each parking added parity and slowed the rest, until trains lay on three nodes with eight rows | Once for each train |
| Only nodes with urgent work need to pause background repair | In 0.2.0 every node had some, since parity moved too. Now only the heirs have, and a run closed after 23 s instead of under 20 | Background repair slows on every node while any range is closing |

Two faults of 0.2.0 turned up beside these. A node on a slow link saw its peers come and go, and asked each time for all their lists, which were then
all that it received; it now asks at most every 5 s. And a reader on a slow link called a node silent whose bytes were only queued behind the others'.

## A dead node had become dearer

On separate machines, with one of 18 nodes killed, p99 was 4.9 s where 0.2.0 had 1.5. One node wrote two pieces of every train for 22 s. The logs were
gone, so I rebuilt the case in the simulator (`NoSoundNodeIsGivenMoreThanItCanTake`), and found four faults on the way.

| Fault | Now |
|---|---|
| A second row of parity lets a node hold two pieces, and the planner gave them by free room alone. A node that got a second module also kept it to the end of the range. It was never relieved, since it was late but not slower | Each node has a *pace*: what it gets in a healthy hall, or 80% of its measured speed if that is more. If a train does not fit, all paces are stretched alike, and pieces go to the least strained node |
| Whether slow nodes could rest went by the others' mean load, but a module cannot be split | It goes by the busiest |
| Repair took the link from the trains, and was not counted in the node's speed | See [yielding](yielding.md#the-first-seal-has-to-yield-too). The link's busy time is now summed exactly, where it was sampled at ticks |
| Healthy nodes were relieved at the start of a run, while windows are still small, and after a backlog, since those with three modules are the last to catch up | No sound node is judged in the first 2 s of beam, for 0.8 s after another is relieved, or while its waits are falling |

A node that carries a part is now also given 5% more each second until it is late. Before, one that had only parity could stay at its allowance for ever.

Wrong guesses: stretching alone gave the slow nodes more parity while sound ones had room, so the dealer needed the strain as well. And counting repair's bytes
without its time made idle nodes read 130% of their link, which took the failures of `NodesThatRecoverWhileTheyCarryAPart` from 1 in 24 seeds to 8 in 40.

A second try on separate machines, whose links carried only 8.0 GB/s of plain TCP that hour, still fell behind with a node killed: p99 12.3 s, where 0.2.0 had 6.3 and was falling behind too.
Four nodes were relieved in turn at 85% to 95% of the others' speed. Builders had meanwhile begun to leave their own link's time out of the waits, so the usual wait was 0.00 s,
and "four times the usual wait" had ceased to mean anything. Now a node that is so little slower is relieved only if all others are sound, and it has lagged for 3 s.

In an overload of all storage links, speeds differ by chance, and healthy nodes were relieved at 63% to 87% of the others'. The hall then saved 80% to 84% of its capacity in
`test_overload.py`. Now, while the others are late too, only a node under half their speed is relieved, and three runs saved 96% to 97%.

## One question in place of four exemptions

By 0.3.0 the rule had four exemptions: the first 2 s of beam, 0.8 s after a relief, a node that is catching up, and an overload. Each answered one false verdict, and relief still
[spread](separate-machines.md#with-no-bandwidth-to-spare) on machines with no bandwidth to spare. `ReliefDoesNotSpread…` shows it in the simulator: 18 links that differ by 15% either way, and one of them
at 75% or dead. Now a sound node is relieved only if the planner, asked for the table with and without that relief, finds the busiest node 5% less strained with it.

Each row adds to the one before. Each cell pools three seeds of each fault, with links of 1.27 average pieces a train, which leaves about 10% to spare. It gives the range over those six runs.

| Change | Nodes ever relieved | Median to saved (s) | Slowest (s) |
|---|---|---|---|
| 0.3.0 | 3 to 9 | 0.82 to 4.56 | 3.1 to 9.5 |
| The question alone, with each node's own figure as its speed | 4 to 11 | 1.79 to 3.16 | 3.9 to 18.5 |
| A speed is exact only while pieces queue (`SpeedEstimate`), and parity counts by its size | 2 to 9 | 0.88 to 3.96 | 3.8 to 9.0 |
| Each module counts by its size, a node over 100% trades pieces, and ledgers are left out of the link's speed | 1 to 2 | 0.78 to 1.26 | 1.3 to 4.3 |
| The question compares with the best table without relief, not the present one | 1 to 2 | 0.78 to 1.26 | 1.3 to 4.3 |
| With the later changes [below](#the-grid-for-031), five seeds of each | 1 to 2 | 0.76 to 0.97 | 1.2 to 3.1 |

The three changes of the fourth row were not measured apart. With links of 1.16 pieces, where no table fits, 0.3.0 relieved 8 to 13 nodes and took up to 61 s, and the fourth row 2 to 4 and 6.5 s.
With 1.22, the fifth row relieved 1 to 4, with medians of 0.8 to 2.5 s. One run at 1.27 on the way, with other timing, relieved 4 and had a median of 3.6 s, so the test's limits will not hold for every seed.

**The question alone made it worse,** and failed 7 of the 80 older limping cases. A trace of each node's figures showed why.

| Guess | What the trace showed | Now |
|---|---|---|
| A node's speed while it has work is its speed | A link counts as busy while a granted builder is still sending to others. Links that could take 530 read 400, which was what they took in. So all seemed full, and a slow node was made to help | The figure is believed while pieces queue. Otherwise the most that the node has lately taken in is a lower bound. The question uses that bound, and the table 15% more |
| All pieces are alike | The simulator's largest module is 1.3 times the mean, and so is parity. The node that fell behind was often only the one with that module | Sizes come from the last 64 verdicts. A trade needs no relief, and blames nobody |
| Sealing does not disturb the figures | Ledgers travel free in the simulator. At each file's end most nodes read twice their link, and the rest were relieved at 45% | Ledgers are not counted |
| The end of a run is harmless | Nodes that have finished report no speed, so the last ones were relieved at 0% | An estimate stands while there is no figure |
| A disk can be timed tick by tick | A slow disk writes batches of a second. Between two of them it read a tenth of its speed. Two disks at 60% were then rested, and the others needed a fourth row | A batch's time counts with its bytes. In `bench/scale limp`, 30 s with bright frames: p99 1.96 s, against 5.7 and 7.8 s without, and 6.2 s for 0.3.0 |
| The slower stage at the moment of a strike is the cause | With a small share, a link always reads slower than the disk | The stage that was slower for longer, while pieces queued. At first that included the rests, in which the waits are old and the disk is idle: on separate machines a slow disk became a slow link after 28 s |

A node that pauses used to count as having no speed. It now has its speed less its pauses, and needs only 25 ms more wait than the others, however long theirs is.
A stand-in's third module now leaves it in mid-range if the usual node cannot take three pieces, and the returned node has room.

**Not solved.**

- With ordinary frames, 2% loss makes pieces wait about 25 ms, against 13 ms for the others. The node keeps up, so waits cannot name it. That would take a count of lost packets in its report.
- A link at 90% that carries a part can pass its trial with less than a whole share, and fall behind again.
  The trial should know whether its pieces are real, and then ask for a whole share.
- One outage of 2 or 3 s is named for about 8 s. It cannot be told from the first of many, which must be named within 5 s.

## Runs that did not finish

In the first hour-long runs of `bench/scale soak`, 11 of 37 runs, and later 2 of 18, had not finished 120 s after their last trigger. `status` in a live one said
"cannot complete its share: it has been placed anew". `NodesThatDieInTurnLeaveNoSealingBehind` shows it in the simulator: three ranges were still open 8 s after the last
of three nodes had come back, although each node had all that was missing.

| Change | Effect in that test |
|---|---|
| A returned node may join an unsealed range up to its 16th placement, and not only its 2nd. Being placed anew is no obstacle, so it no longer marks a node as blocked | None by itself. Each new pass waited for the old one's rebuilding: 4 trains of 16 pieces, through a link with 10% to spare, which took longer than the gap to the next death |
| A pass whose placement is outdated leaves what is under way, and under beam it rebuilds 2 trains at once | Each range is sealed within 0.1 s of its node's return |

An hour with these changes, and the same order of faults, finished the run that had first failed in 1 s. One of 46 runs still took over 120 s, after two storage nodes had died within 45 s.
I did not catch it while it waited. Two more runs lost trains, because a benchmark of mine had filled the machine's memory.

A node that carried a part also lost 15% of its allowance each time that its old queue made it late. After eight such strikes it rested, the others needed a fourth row
of parity, and two of them were relieved. The allowance now stops at 72% of its measured speed.

## What this leaves

- **A target is still a node, not a disk.** Layouts and tables name nodes, in sets of 64.
- When a long backlog ends, the last node to catch up can still be relieved for some seconds. It costs no train.
- Bytes that a builder has already queued for a slow link still arrive after it cancels. With the control nodes down for long, that queue grows.
- A hall whose links all differ and also jitter, near its capacity, falls behind ([hedge](hedge.md)). That was measured before the table weighed sound nodes by speed.

## The grid in the scale model

`bench/scale limp` on the Zen 3, with 7 or 8 halls at once in three sittings, and 6 to 9 in [the last](#the-last-sitting-cf734f6). The columns are those of its `--help`. Every run had 750 trains
complete, none partial or lost, and right pixels, except as noted. `*` marks a time to saved that grew. A negative `named` is a verdict from before the fault.
`-` under `back` is "not within 35 s". L is a slow link, D a slow disk, and P "keeps pausing".

### 8 nodes, bright frames, 07c42b9

Three batches of seven halls, each with its own `kill`, in the order of the three `kill` rows.

```
fault        batch p50  p99  max  xtra fin  files moved named  blame back
none         1     0.78 0.95 0.97 0    1.04 50    0.00  -      0
kill         1     0.93 2.37 2.40 237  7.63 49    3.80  -      2
kill         2     0.94 1.55 1.82 77   7.94 50    6.57  -      1
kill         3     0.86 0.95 1.04 0    27.5 48    21.9  -      0
link-90      1     0.92 1.05 1.10 0    1.26 50    0.00  4.27L  0     -
link-90      3     0.93 1.07 1.20 0    1.42 50    0.00  7.61L  0     7.11
link-75      2     0.89 0.97 1.03 0    1.29 49    0.00  3.98L  1     -
link-50      1     0.97 1.11 1.15 0    1.34 48    0.00  -1.70L 1     -
link-25      3     1.47 3.84 3.94 387  1.70 52    0.00  -3.62L 2     -
link-5       1     0.95 1.33 1.97 1    12.0 51    10.6  -0.28L 1     -
disk-90      2     0.88 1.08 1.20 0    29.3 50    56.0  5.16DL 0     33.8
disk-75      1     0.88 1.56 1.77 12   1.41 50    0.00  2.15DL 1     -
disk-50      3     0.88 1.02 1.12 0    1.41 50    0.00  2.48D  0     14.9
disk-25      2     0.88 1.05 1.12 0    1.30 50    0.00  2.53D  0     6.48
disk-5       3     0.92 1.11 1.19 6    1.43 50    0.42  2.54D  0     6.48
loss-2       2     0.87 0.98 1.02 0    1.34 50    0.00  2.78L  0     -
stutter      1     0.88 1.02 1.04 0    1.22 50    0.00  3.04P  0     11.9
flap-link    2     0.94 1.13 1.19 0    5.59 51    0.59  8.01L  1     15.3
flap-process 3     0.87 0.98 1.08 0    22.5 50    46.7  2.18P  0     13.8
two-link-60  2     0.88 0.99 1.12 0    1.47 52    0.00  2.07L  0     -
two-disk-60  3     0.91 1.35 1.68 14   1.47 53    0.00  1.80D  0     -
```

Here a node that carried a part hardly ever came back, and a false verdict lasted the whole run. 3fb71ab mended that.

### 8 nodes, bright frames, c8c1359

```
fault        p50  p99   max  xtra fin  files moved named  blame back
kill         0.86 0.94  1.00 0    28.1 48    27.2  -      0
link-90      0.93 1.07  1.13 0    1.38 50    0.00  4.74L  0     7.01
link-75      0.90 1.06  1.09 0    1.18 50    0.00  3.54L  0     13.6
link-50      0.86 1.05  1.13 0    1.22 50    0.00  2.76L  0     33.0
link-25      0.92 1.63  2.47 16   1.24 50    0.00  2.23L  1     29.6
link-5       0.96 1.05  1.26 5    34.8 52    38.9  4.61L  0     14.4
disk-75      0.87 1.04  1.06 0    1.28 50    0.00  2.94D  0     13.9
disk-50      0.87 1.06  1.28 6    1.33 50    0.00  2.46D  0     25.9
loss-2       0.84 1.08  1.28 0    1.36 51    0.17  70.5L  1     21.0
flap-link    0.94 1.26  1.30 0    14.4 49    16.6  -2.87L 0     16.9
two-link-60  0.79 0.98  1.11 0    1.11 50    0.00  1.82L  0     10.8
two-disk-60  1.33 3.58  4.10 351  3.12 60    1.05  2.31D  1     26.2
At a load of 183 to 218:
kill         1.01 26.0* 26.5 339  NO   63    14.1  -      20          (pixels not checked)
link-25      7.89 20.9* 21.0 418  22.9 58    4.04  4.06L  26    16.4
disk-90      5.31 17.1* 17.2 465  18.1 76    0.13  8.24D  4     18.3
flap-process 12.0 18.3* 18.4 520  17.8 73    2.06  2.69P  17    28.7
```

The last four ran together, as the sitting's first halls. Their slowest trains stayed under 1.7 s for the first 24 s. From about 37 s on, `status` called builders
stalled in all four, and the two 18-node halls beside them doubled their p99. The other halls ended at loads of 22 to 131. So the machine seems to have been short of
CPU, but the cause was not found, and disk-90 and flap-process were not run again.

### 8 nodes, ordinary frames, 7d245d8

Rows marked `+` are from c8c1359.

```
fault          p50  p99  max  xtra fin  files moved named  blame back
none           0.37 0.39 0.42 0    0.68 48    0.00  -      0
kill           0.39 0.47 0.62 0    0.75 48    6.47  -      0
link-90        0.38 0.46 0.64 0    1.08 50    0.00  4.17L  0     10.6
link-75        0.39 0.47 0.59 0    0.93 50    0.00  3.08L  0     17.3
link-50        0.38 0.43 0.74 0    0.88 50    0.00  2.69L  0     14.8
link-25        0.38 0.42 0.71 0    1.12 50    0.08  2.74L  0     11.7
link-5         0.38 0.45 0.61 0    0.82 50    0.13  3.29L  0     17.4
disk-90        0.40 0.46 0.63 0    0.87 50    0.00  4.60D  1     8.24
disk-75        0.38 0.49 0.72 0    0.84 50    0.00  3.03D  0     16.7
disk-50        0.39 0.47 0.79 0    0.88 50    0.00  2.32D  0     16.8
disk-5         0.38 0.45 0.83 0    0.79 50    0.00  2.26D  0     12.0
loss-2         0.39 0.48 0.54 0    0.82 50    0.09  20.0L  0     9.16
stutter        0.38 0.48 0.52 0    0.73 50    0.00  4.32P  0     13.3
flap-link      0.37 0.44 0.58 0    0.74 52    0.00  7.25L  0     17.2
flap-process   0.38 0.52 0.64 0    0.84 53    0.00  7.63P  1     17.2
flap-process + 0.37 0.43 0.55 0    0.66 52    0.00  7.07P  0     16.8
flap-process + 0.38 0.44 0.58 0    0.73 52    0.00  7.03P  0     17.5
two-link-60    0.41 0.69 1.03 0    0.77 50    0.00  1.92L  0     9.28
two-disk-60    0.45 1.49 2.24 0    0.86 51    0.47  2.84DL 0     -
two-disk-60  + 0.44 1.42 2.44 0    0.76 52    0.21  1.79DL 1     -
two-disk-60  + 0.46 1.04 1.34 0    0.80 54    0.00  1.72DL 0     -
```

### 18 nodes, ordinary frames, c8c1359

Rows marked `+` are from 7d245d8. disk-90 and disk-25 ran at a load of 200 or more.

```
fault        p50  p99  max  xtra fin  files moved named blame back
none         0.33 0.35 0.36 0    0.53 48    0.00  -     0
kill       + 0.34 0.37 0.42 0    0.68 48    9.28  -     0
link-90      0.34 0.37 0.54 0    0.67 49    0.00  4.22L 0     14.2
link-75      0.34 0.37 0.45 0    0.56 49    0.00  2.96L 0     15.6
link-50      0.34 0.37 0.58 0    0.71 49    0.00  2.67L 0     14.9
link-25    + 0.34 0.39 0.69 0    0.73 49    0.00  3.08L 1     11.2
link-5       0.34 0.37 0.45 0    0.73 50    0.00  4.63L 0     15.8
disk-90      0.40 0.79 0.97 0    1.17 49    0.00  4.03D 0     9.08
disk-75      0.34 0.37 0.54 0    0.60 49    0.00  2.54D 0     16.2
disk-50      0.34 0.39 0.58 0    0.56 49    0.00  2.48D 1     14.0
disk-25      0.40 0.83 1.13 0    0.90 49    0.00  2.50D 0     13.3
disk-5       0.34 0.38 0.78 0    0.58 49    0.00  2.36D 0     12.7
loss-2       0.34 0.36 0.56 0    0.61 48    0.00  -     0     3.15
stutter      0.34 0.36 0.39 0    0.55 48    0.00  -     0     3.70
flap-link    0.33 0.36 0.45 0    0.54 50    0.00  7.55L 0     17.1
flap-process 0.34 0.37 0.40 0    0.67 49    1.11  7.06P 0     17.6
two-link-60  0.35 0.40 0.62 0    0.60 50    0.00  3.24L 0     14.8
two-disk-60  0.36 0.41 0.73 0    0.58 50    0.00  2.46D 0     16.6
```

### Version 0.2.0, alternating with 7d245d8

It names no node. `fin` NO is "not within 30 s", and then no pixels were checked. In the bright link-25 run, only 712 trains had been saved by then.

```
hall fault       p50  p99   max  xtra fin  files moved blame back
8    kill        0.38 0.46  0.49 0    0.68 48    7.05  0
8    link-90     1.11 2.16* 2.25 0    10.9 48    9.10  0     3.18
8    link-50     0.56 2.05* 2.76 0    NO   42    9.85  0
8    link-25     0.41 1.63  2.52 4    25.1 48    21.2  0     10.7
8    disk-25     0.42 1.79  2.43 3    16.0 48    60.5  0     10.8
8    stutter     0.39 0.59  0.64 0    0.91 48    0.16  0     3.15
8    flap-link   0.40 0.79  1.08 0    25.7 48    68.8  0     3.29
8b   kill        0.93 0.99  1.03 7    10.6 48    5.73  0
8b   link-25     15.5 35.2  36.0 843  NO   28    5.07  40
8b   two-link-60 4.45 18.0* 18.5 693  NO   36    5.84  40
18   kill        0.34 0.38  0.49 0    0.86 48    11.8  0
18   link-25     0.36 0.78  0.88 0    11.0 48    20.2  0     3.23
```

### What those sittings showed to be wrong

- **A false `slow link` at the start of a run.** It mostly appears 0.4 s after the first trigger, before any fault, and since 3fb71ab lasts 4 to 17 s. The two worst
  bright runs of c8c1359 outside the overload (link-25 and two-disk-60) had one, as had the two slow `kill` runs of 07c42b9.
- **Sealing with bright frames.** In nearly every bright hall, also with no fault, healthy nodes warn that they "cannot complete their share". In 07c42b9 that was
  from 47 s until the last trigger, for "no node in reach has its ledger". Ordinary halls never warn so. With a node killed, a bright run finished after 8 to 28 s, and after 11 s in 0.2.0.
- **Two slow disks** are often called slow links after a while, and with ordinary frames they did not come back.
- **Four runs gave no figures:** 18 nodes with `kill`, bright link-25, and ordinary disk-25 twice. In three, the hall's killed processes were not gone within 60 s.
  The benchmark lowers its own priority to check pixels, on a machine that is full. The fourth was stopped after 190 s.

### The last sitting, cf734f6

Five batches, one after another, on a Zen 3 that ran nothing else. The load at the last trigger was 40, 44, 46, 52 and 59. Every `limp` run had 750 complete trains.
Pixels were right in all but the runs of 0.2.0, which had not finished 45 s after the last trigger and were not checked. Batch 5 repeats the bright cell of batch 1 with the highest p99.

```
batch hall fault         p50  p99   max  xtra fin  files moved named  blame back
1     8b   kill          0.94 1.36  1.43 2    6.43 49    7.03  -      0
1     8b   link-25       1.02 1.90  3.17 112  1.29 50    1.56  2.33L  0     -
1     8b   link-5        0.89 1.46  1.50 18   1.07 53    0.00  2.89L  0     15.4
1     8b   disk-90       0.88 1.23  1.48 0    1.07 52    0.51  4.36D  0     16.3
1     8b   flap-link     0.85 1.06  1.29 0    1.11 50    0.00  3.08L  0     17.6
1     8b   flap-process  0.90 1.24  1.39 0    1.08 50    0.34  2.17P  0     17.2
2     8    kill          0.38 0.43  0.63 0    0.74 48    7.44  -      0
2     8    disk-25       0.38 0.45  0.82 0    0.80 50    0.00  1.80D  0     11.6
2     8    loss-2        0.39 0.62  0.68 0    0.96 48    0.34  -      0     3.80
2     8    flap-link     0.38 0.44  0.56 0    0.65 50    0.47  3.02L  0     17.4
2     8    two-disk-60   0.46 1.55  2.48 0    1.14 52    0.17  2.32D  0     17.9
2     8    link-90       0.38 0.47  0.54 0    0.64 50    0.00  4.22L  0     10.1
2     8    link-25       0.38 0.45  0.73 0    0.74 50    0.00  1.76L  0     17.2
2     8    disk-90       0.38 0.47  0.70 0    0.77 50    0.00  2.96D  0     14.0
2     8    flap-process  0.38 0.46  0.63 0    0.67 50    0.47  2.64P  0     17.4
3     18   kill          0.34 0.37  0.38 0    0.50 48    10.7  -      1
3     18   disk-90       0.34 0.37  0.39 0    0.52 49    0.00  2.26D  0     11.0
3     18   disk-25       0.34 0.36  0.48 0    0.50 49    0.00  1.73DL 0     19.0
3     18   loss-2        0.34 0.37  0.75 0    0.53 49    0.00  -      0     3.37
3     18   link-25       0.34 0.39  0.58 0    0.51 49    0.00  2.92L  0     9.11
4     8b   none          0.83 1.14  1.26 0    0.91 48    0.00  -      0
4     8b   two-disk-60   1.02 3.18  3.46 179  1.67 57    0.13  2.94D  0     34.2
4     8b   two-link-60   0.79 0.93  1.01 0    0.91 50    0.00  2.72L  0     10.9
4     8b   loss-2        0.89 1.04  1.05 0    0.97 50    0.00  2.33L  0     12.2
4     8b   disk-25       0.88 1.12  1.22 0    0.98 50    0.17  2.34D  0     9.17
4     8b   stutter       0.89 1.13  1.26 7    0.96 54    0.13  25.5P  0     15.7
5     8b   link-25       0.85 0.94  1.06 3    0.98 50    0.13  2.74L  0     10.2
5     8b   link-25       0.89 1.01  1.08 0    1.02 50    0.13  2.88L  0     12.1
5     8b   link-25       0.87 0.97  1.12 5    1.00 50    0.00  2.78L  0     29.6
Version 0.2.0, beside them:
5     8b   link-25       19.9 39.8* 40.6 793  NO   42    7.49  -      40
5     8b   link-25       15.2 39.0* 39.4 790  NO   42    9.81  -      40
5     8b   link-25       15.8 39.5  40.4 807  NO   42    9.35  -      40
```

`bench/scale fill` ran beside batch 3:

```
hall fault   c/p/l   beam filled least useful fin  files px
32   kill    934/0/0 93.4 87%    61%   80%    0.50 83    ok
32   link-25 952/0/0 95.2 88%    85%   82%    0.48 78    ok
```

- **Batch 1 may read high.** Its CPUs waited 63 s in all for the host, against 1 to 5 s in the others, and its link-25 took twice as long as in batch 5.
  Its `kill` is the only one with bright frames. Against the 0.94 s of c8c1359's `kill`, its link-25 and link-5 would miss the aim of 1.5 times.
- **Bright runs with a limping node now finish within 2 s**, where some took 14 to 35 s. Both runs with 32 nodes finish too, but fill 87% and 88%, down from 92% and 94%.
- **Still wrong, with no cause found:** packet loss is not named with ordinary frames, and short pauses only after 26 s. A healthy link was called slow in one run,
  and a slow disk also a slow link in another. One node did not come back within 35 s.

## The grid for 0.3.1

`bench/scale limp --shrink 128`, on 8 cores of a Zen 3 whose load was 120 to 250. The columns are those of its `--help`, without headings. The code changed as the grid found faults.

| Batch | Code |
|---|---|
| The first run, and those from 11:11 and 11:22 | 9e1eb7b. A resting node's slow disk could still turn into a slow link (`DL`), which 2f86d72 mends |
| From 11:27 on | With the first of the two commits that end in c8d687a, nearly as landed. A is that, and B is 0.2.0 |

```
8b link-90 750/0/0 0.92 1.64 1.77 yes 26 1.22 61 0.08 6.10L 0 18.9 ok
From 11:11:40:
8b none 750/0/0 0.84 1.33 1.57 yes 0 1.09 48 0.00 - 0 - ok
8b kill 750/0/0 0.99 1.47 1.69 yes 0 5.84 50 5.97 - 0 - ok
8b two-disk-60 750/0/0 1.77 2.96 3.36 yes 536 1.93 57 0.00 3.13D 0 28.9 ok
8b stutter 750/0/0 0.97 1.32 1.36 NO 0 4.67 59 7.03 2.72P 0 25.3 ok
8b link-50 750/0/0 0.97 1.29 1.54 yes 8 1.27 50 0.00 3.14L 0 15.5 ok
8b link-75 750/0/0 0.94 1.26 1.51 yes 1 1.32 56 0.08 5.26L 0 14.1 ok
8b disk-50 750/0/0 0.99 1.30 1.46 yes 0 1.99 52 0.08 2.73DL 0 8.30 ok
8b disk-75 750/0/0 0.96 1.32 1.63 yes 0 2.38 52 0.00 3.05DL 0 16.1 ok
8b disk-5 750/0/0 1.02 1.50 1.62 yes 23 1.53 50 0.67 3.17D 0 16.4 ok
8b loss-2 750/0/0 0.92 2.34 2.71 yes 26 1.17 48 0.00 - 0 3.49 ok
8b link-25 750/0/0 1.05 1.63 2.13 yes 11 1.30 52 0.38 2.92L 0 9.49 ok
8b two-link-60 750/0/0 1.57 2.98 3.35 yes 418 1.25 58 0.21 4.84L 0 16.6 ok
From 11:22:21:
8 none 750/0/0 0.46 0.66 0.77 yes 0 0.90 48 0.00 - 0 - ok
8 kill 750/0/0 0.46 0.69 0.87 yes 0 0.88 48 7.75 - 0 - ok
8 link-75 750/0/0 0.46 0.78 0.87 yes 0 0.88 50 0.00 4.81L 0 13.1 ok
8 two-disk-60 750/0/0 0.48 0.85 1.14 yes 0 0.94 52 0.00 3.00DL 0 16.8 ok
8 link-5 750/0/0 0.44 0.58 0.87 yes 0 0.68 50 0.72 3.58L 0 15.2 ok
8 disk-50 750/0/0 0.44 0.57 1.04 yes 0 0.66 50 0.00 2.57DL 0 15.2 ok
8 disk-5 750/0/0 0.44 0.88 1.52 yes 0 0.67 50 4.89 2.85D 0 15.7 ok
8 stutter 750/0/0 0.44 0.52 0.68 yes 0 0.65 50 0.00 4.10P 0 11.9 ok
From 11:27:56:
8b loss-2 750/0/0 0.79 1.09 1.44 yes 0 0.95 48 0.25 - 0 3.28 ok
8b link-90 750/0/0 0.95 1.56 1.78 yes 36 1.30 60 0.38 4.62L 1 15.6 ok
8b disk-75 750/0/0 0.99 1.32 1.77 yes 0 1.28 50 0.08 3.16D 0 33.1 ok
From 11:30:30:
B 8b two-disk-60 400/4/2 31.8 64.2 67.5 NO 1360 NO 10 0.04 - 40 - -
A 8b two-disk-60 352/3/9 45.2 72.6 73.1 NO 1008 NO 3 0.00 3.07PD 11 - -
A 8b two-disk-60 337/5/59 35.4 73.6 74.2 NO 1500 NO 4 0.76 2.95PD 6 - -
A 8b two-disk-60 110/0/0 1.41 18.6 19.0 NO 1223 NO 0 0.00 3.10D 2 - -
B 8b two-disk-60 154/0/12 11.6 29.9 29.9 NO 1539 NO 0 0.00 - 40 - -
B 8b two-disk-60 135/0/0 8.64 27.3 27.4 NO 1307 NO 0 0.00 - 40 - -
From 11:36:45:
18 disk-5 389/199/29 14.1 67.1 67.5 NO 556 NO 18 4.38 2.19D 8 - -
18 kill 524/153/73 18.1 56.9 59.6 NO 440 23.8 55 13.0 - 11 - ok
18 link-90 750/0/0 25.1 59.3 61.4 NO 49 20.7 49 0.00 2.68L 3 23.6 ok
18 stutter 622/124/4 20.2 57.2 61.6 NO 805 27.6 65 86.4 3.94P 19 - ok
From 11:40:07:
```

**The batches from 11:30 on ran on an overloaded machine.** It ran out of memory at 11:35, and these halls, each far behind, may have helped to fill it. So there is no comparison with 0.2.0,
no figure for 18 nodes, and `bench/scale fill` was not run. Whether the collapse of A with two slow disks had any cause in the code is not known. An earlier try with two bright halls on 4 cores
collapsed too, with a killed node and with a link at 90%: p99 over 110 s, and 5 partial trains.

**A lower margin for one case was a higher one for another.** At first a sound node needed 100 ms of extra wait and under 80% of the others' speed. A link at 90% was then named too late
on 7 of 7 fresh seeds, although the usual five passed, and bright frames with 2% loss had a p99 of 2.34 s.

| Try | Link at 90%, 7 seeds | Uneven nodes with a slow link |
|---|---|---|
| 50 ms and 80% | 3 fail | 3 of 10 fail |
| 50 ms and 85% | None | 2 of 5 fail |
| And a new queue needs a gain of 18%, not 5% | None | 3 of 10 fail |
| And no row of parity is added on hope, on code merged with other changes | Not run | 2 of 5 fail |
| And a new queue needs a gain of 50% while another node is relieved | None | None of 10 |

The last is an exemption again, in the form of a price. The node that it protects is the spare: it had little work, so its speed reads low just when a relieved node's backlog reaches it.
Measuring a link only while its senders are free would remove the need.

**The soak** ran on the code of f475539, without that day's changes to repair. Runs 3 to 29 were whole. Run 30 had 33 partial and 6 lost trains, run 32 had 70 and 567, and run 33 had 26 partial.
They began as the overloaded batches did. Run 34 was whole, but its `fetch` of ten trains failed.

### Disks that fill, in 0.3.0

The part of the working nodes' space that `bench/scale fill` filled. Those marked † are from an earlier commit, on a busy machine.

| Storage nodes | No fault | One killed | One link at 25% | One disk a third of the size |
|---|---|---|---|---|
| 8 | 94% † | 94% † | 94% † | 94% † |
| 18 | 90% † | 94% † | 95% † | 93% † |
| 32 | 91% † | 87% | 88% | 92% † |

The soak went on to run 50, and runs 34 to 50 lost no train. Run 34's `fetch` failed: "module 14 of train … has no readable copy, and too little is left to rebuild it", and likewise module 15.
Only the end of that message was kept, and the run had been deleted before anyone looked. So it is not known whether pieces were gone, or only out of reach in the overload.
The soak should stop and keep its hall at such a failure.
