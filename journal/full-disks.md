# Full disks

## The problem

Three storage nodes on 50 MB each, and an open-ended run: the disks filled, the last range could not be sealed, and the run stayed
`draining`. `fetch` waited for the seal, `run delete` wanted a finished run, and so nothing could make room. On one
machine etcd shared the disk and died too. The ledger said "too few storage nodes were reachable".

There were three separate causes: nobody looked ahead, nothing was held back, and the two commands that make room depended on a write.

## The design

1. **Storage rations its disk** (`storage/room.h`). It subtracts what it writes between two measurements, times the number of storage nodes that
   seem to share the disk. Being full is a state of its own and not a disk failure: a failure makes a node
   "stalled", the placer then moves its share to the others, and they are nearly full too.
2. **The coordinator ends the run** (`control/room_watch.cpp`) when the room is less than 1.5 times the trains on their way plus one second's worth.
3. **`fetch` and `delete` need verdicts, not seals.** So whatever defeats 1 and 2 strands nothing.
4. **Space is held against other programs** (`launch/spare_room.cpp`).

## Options

These were weighed by reasoning; only the chosen one was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| End the run when the first node is full, or the last? | The forecast tries leaving out the fullest 0, 1, 2… nodes, and takes the longest result | The first: one disk filled by a stranger would end a run, where today it costs no train. The last: equal disks fill within a train of each other, pieces are parked, and moving them back needs room that is gone |
| Keep room for a node's death at the very end? | Only once a node is out | Always: with 3 nodes and one long file it halves the usable disk. Point 3 covers the case |
| Drop the trains in flight when a stranger fills the disks? | They wait `patience_s` | At once: the run would close 45 s sooner, but deleting another run in that time saves them |
| Protect etcd with a ballast file alone? | Ballast, and blocks allocated ahead in etcd's database | Ballast alone is freed after the disk is full, and etcd dies on its first failed write. A program that keeps writing also takes whatever is freed |
| Fixed room for control nodes? | Capped at an eighth of the disk | 768 MB for three would forbid any recording on a small disk, where etcd has already allocated 128 MB each for its log |

## Wrong guesses

- I first counted the trains on their way as triggered minus decided. After a power cut that is every train since, so a run
  would have been ended for "full disks" instead of "the hall was down". They are now counted from the nodes' reports.
- With no room kept for the neighbours, the one-machine test left 33 MB of 900 free. Worse, the ballast that the nodes gave up after a restart on a full disk
  was at once offered to recording.

## What the simulator found

Its round leaves the disks room for about 7 s, records, and sometimes lets another program fill them.

| Version | Seeds that failed | Causes |
|---|---|---|
| The first | 21 of 4,000 | The forecast gave each node an even share and files no cost, which is far off with one module or one train a file. Each builder in turn waited `patience_s` for room, so two builders took 90 s, and the verdict then said "not read out" |
| Shares from the real layout; the sweeper applies `patience_s` once | 6 of 40,000 | A run went on without a full node, with just enough room to move that node's pieces. But nodes drop out one by one, so pieces move more than once, and the last file could not be sealed |
| Going on without a node needs room for the open files a second time | 1 of 32,000 | A node assumed that all storage nodes of its host shared its disk. With separate disks it called itself full, took that back at each measurement, and so was given files to seal. It now compares its own writes with the fall in free space |
| The same, with more seeds | 8 of about 500,000, in all rounds | In five, a builder had avoided a node for some seconds. The node's parked pieces had to come back, but their room had gone to new trains. In three, nodes filled one by one, and each new placement of the last file used up the others' room |
| A node reports its room less what is parked elsewhere (`storage/arrears.h`), and a closing range stays on a full node until that is stuck | 4 of at most 6,000, with the scenario bent to large files and a full-disk round in every seed | The placer assumed that each node had its own share already, while the forecast assumed that every piece moves. So the placer chose other nodes than those that the forecast had kept room on |
| The placer leaves nodes out as the forecast does, and widens a range early only if all have room | None in 100 s of the same, which is at most 8,000 seeds | |
| The same, with more seeds | 5 of 12,000, bent likewise | With 7 or 8 nodes on a host, a node that had not yet seen whether they share its disk counted each write 8 times, and the run ended after 3 or 4 trains. Its report now counts only neighbours that it has seen writing. A script of this did not fail on the old code in 30 seeds, and was dropped |

## A module that keeps moving

With 1 to 3 modules on 5 to 20 nodes and no node's fault, none of about 2,400 seeds left a run unsealed. In 175 more, about half paused a module's node for 1 s
every few seconds, and 7 of those were not sealed. Six of the seven had 5 or 6 nodes, where no room is kept for moves. But a node has only one file of a module in a range,
so a module that returns to a node needs moves in any hall. Keeping that room in small halls too was not enough: one seed still failed ([the patch, with its script](alternatives/storage/room-for-moves.patch)).

No fixed reserve can be enough, since the moves that are owed grow with the range. So near the end the coordinator now places the open range on trial, as the placer would, and ends the run
once a node would get more pieces than it has room for. The reserve has to cover only the trains that have no verdict yet.

| With 1 to 3 modules on 5 to 20 nodes | Runs not sealed |
|---|---|
| Before | 8 of 300 |
| The trial, and a reserve of 1 s | 2 of 300 |
| No trial, and 2 s | 1 of 600 |
| **The trial, and 2 s** | None of 1,200 |

In the first 300 seeds the trial shortened runs with pauses by 1.6%, and the others not at all. The reserve comes on top.

I had believed that only halls with more nodes than modules need the reserve. With 4 or 8 modules on 3 to 5 nodes, 9 of 450 runs were not sealed without it, and 1 with it. So every hall has it now.
That one run is what is left of known issue 2.2. Two of its four nodes had room for over 170 pieces, yet each new placement gave the other two more than they could take.
`choose_homes` is greedy, and counts neither the parity that a move displaces nor the reserve. A reserve for each of a node's modules was not tried: it would be 7 GB on each of three nodes with the default detector.

## Clocks that step back

A start was refused with "run 1 still has triggers to come". Recording anyway would give two runs the same train IDs, which readers that join
runs by train ID cannot tell apart. So the start is still refused, and the refusal and `status` name the clocks and the remedies.
