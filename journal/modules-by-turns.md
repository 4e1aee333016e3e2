# Modules that take turns on storage

## The problem

A module went to one storage node, whole. With 56 modules on 56 nodes, the loss of one gave another node two, which is 150% of a link at 80% load, and every train waited for it.
On separate machines some nodes wrote twice their share. The aims, at 80% load and through the loss of two storage nodes, a builder and the coordinator:
p99 within 2 W, the slowest train within 2.6 W, and sealed within one W of the last verdict. W is the time that a train needs to enter a builder.

All figures are from `simulate_full_hall`, with 768 trains in three ranges and a buffer of 3 W. Each is **one seed**. Nothing here has run on separate machines.

## Three ways to deal a module by turns

| Way | Sealing | Outcome |
|---|---|---|
| Another node for each train, as parity is dealt | Gathers the pieces into at most six files | Built: `alternatives/storage/turns-by-train.patch` |
| The same | Leaves them, so that a module's files interleave | Not built. EXtra-data orders a source's data by file, so arrays would come out of order, as I read it. A module would also have a file on every node |
| **Another node for each stint of about ten trains** | Leaves them, in files of consecutive trains | Kept |

With links of 10 Gbit/s, at 47 Hz, and two storage nodes lost as the run begins, so that nothing has to be rebuilt:

| | Saved: p50, p99, slowest (W) | Moved by sealing, of the saved bytes | Last verdict to sealed (W) | Files for a module and range |
|---|---|---|---|---|
| By train, and gathered | 1.30, 2.20, 2.26 | 6% | **12.2** | 1.04 |
| By stints | 1.45, 2.20, 2.37 | 0 | **0.15** | 1.81 |

**Gathering does not keep up.** The bytes are few, but each module's go to one node, whose link has a fifth to spare. Stints cost 0.15 W on the typical train, which is the backlog of a node that has its turn.

## How stints fit the stored format

My first plan had a schedule in the table, and 32 files for a module and range in place of six. Neither was needed.

- The catalog already keeps a table for each stretch of trains. So the coordinator publishes one for each stint, and builders know nothing of turns.
- A node with two modules hands on **the one that has had the fewest files**, which is mostly its own. So the burden travels round the hall, while no module moves more than a few times.
- The planner keeps no state. It works out each node's backlog from the run's tables, so a new coordinator goes on where the old one stopped.

The verdicts, placements and files are of the old format, and no reader changed.

## What it gains

| 56 modules, 2.2 Gbit/s | Saved: p50, p99, slowest (W) | Attempts | Greatest share | Sealed (W) |
|---|---|---|---|---|
| The four losses, before | 3.24, 5.08, 5.20 | 1.55 | 1.45 | 18.4 |
| With turns | 1.23, 1.55, 2.38 | 1.00 | 1.10 | 9.6 |
| And with more rebuilds at once | 1.20, 1.42, 2.38 | 1.00 | 1.08 | 1.35 |
| Two nodes at a third of their speed, with turns | 1.26, 1.88, 2.04 | 1.01 | 1.10 | 2.1 |
| Links spread over a factor of two, before | 1.93, 2.62, 2.66 | 1.35 | 1.40 | 0.01 |
| With turns, in their first form | 1.36, **3.13**, 3.23 | 1.06 | 1.26 | 0.97 |
| With turns from a strain of 0.9 among many slow nodes | 1.33, 1.70, 2.10 | 1.00 | 1.25 | 0.08 |

Bright frames on 10 Gbit/s, through the four losses and with turns from 0.9, gave 1.26, 1.76 and 2.48 W, and were sealed after 1.74 W. No run lost a train.

The losses come at train 64. What the two nodes held of that range must be rebuilt before it can be sealed, and each train's rebuild reads the whole train.
A pass kept only as many trains under way as it had obtained in the last 4 s, which on such links was two, while 52 helpers idled. It now keeps one for each node beyond the eighth.
A loss late in the last range still takes many W to seal, since that much has to be read.

## What went wrong on the way

| Guess | What happened | Now |
|---|---|---|
| The nodes' own speeds can be used as they are | In a run's first W they read a fifth of the truth, and a healthy hall began to move modules | A node is taken to manage its usual share until a queue shows otherwise |
| Turns can deal with a slow node by themselves | They unloaded a slow disk before it had been relieved, so `status` never named it | One or two slow nodes are left to be relieved |
| Four files for a module are enough | With half of the nodes twice as fast, the moves ran out in mid-range: a backlog of 24 trains | A long backlog may use all six: 13 trains |
| Turns are needed only above a strain of 1 | On uneven links, a queue from the first seconds never drained | From 0.9. In a hall of 24, p99 went from 2.18 to 2.04 W |
| Then 0.9 is right everywhere | A healthy hall of 8 nodes moved modules, and a node that had recovered did not get its share back: 13 scripted cases failed | From 0.9 only where more than two nodes are slow |
| The newest table tells whether turns are needed | A stint that was still to come looked easy, so it was taken back and planned again, every 12 ms. Modules returned to nodes that they had left, and sealing moved up to 27 pieces | The present table is asked too: at most 8 pieces in 24 seeds |

The rows of the full hall above are from before that last change.

## What stands in the way on uneven links

**The aims are missed** on the harder links. These are in a hall of 24 modules, with no loss, and with the last change:

| Links | Before: p50, p99, slowest (W) | With turns | Sealed (W), before; with turns |
|---|---|---|---|
| Half of them twice as fast as the rest | 3.52, 5.70, 5.97 | 2.63, 4.19, 4.83 | 0.08; 2.8 |
| Each changes its speed about every 5 W | 1.48, 2.60, 2.98 | 1.57, 2.73, 3.06 | 0.05; 3.2 |

So turns gain nothing on varying links, and make sealing slower there. A form that believed every measured speed gave a p99 of 2.97 and 2.24 W, but moved modules in a healthy hall.

A node whose share is 95% to 105% of its link is hardly noticed. In the hall of 24, trains took up to 1.2 W from their last fragment to their verdict, while the median node's measured wait was 0.00 s and the slowest's 0.06 to 0.22 s.
The likely cause is that `StorageTimer` leaves out all time in which the builder's own link is busy, and a builder's link is busy for a whole W. So such a node shows no queue, and its speed is put 15% too high.
The next step is for storage nodes to report the bytes that are on offer to them, and for the planner to use that in place of its computed backlog.

## Where a node seems to have the time

On separate machines, six nodes wrote nearly twice their share beside one or two slow ones. The hall of 24 shows that at half load, for two reasons:

- Turns began only above a strain of 1. A link's measured speed is that of its bursts, so two modules seemed bearable.
- **A node shows no more speed than it is asked for.** Nodes with one module measured 1.45 pieces a train, and the two with a guest 2.5, on equal links. So turns seemed to gain 15%, and the guest stayed.

Mending the first alone changed nothing. Now, while a node is slow or missing, every node without a queue is taken to manage what the best has shown, up to two shares. Turns then begin at a strain of 0.5, if they ease it 1.4 times.

| 24 modules, 192 trains, one seed | Greatest share: before; now | p99 (W) | Files for a module and range |
|---|---|---|---|
| Two nodes at a third of their speed, 50% load | 1.54; **1.09** | 1.94; 2.00 | 1.2; 2.4 |
| Two nodes lost, 45% load | 1.53; **1.11** | 1.35; 1.35 | 1.0; 2.3 |
| Two slow nodes, 70% load, `--queue 0.4` | 1.20; 1.22 | 4.08; **2.60** | 2.6; 2.9 |
| The four losses, 70% load, `--queue 0.4` | 1.21; 1.07 | 2.66; 2.16 | 1.8; 2.5 |
| The four losses, 80% load | 1.08; 1.07 | 2.15; 2.25 | 2.4; 2.4 |
| Uneven links, 80% load | 1.26; 1.23 | 2.08; 2.16 | 1.3; 1.6 |
| Varying links, 80% load | 1.15; 1.16 | 3.17; 2.53 | 2.2; 3.4 |

On the varying links, attempts rose from 1.05 to 1.18 for a train.

## Designed, and not built

### Parity that follows the bytes

[It was decided against](parity-of-uneven-pieces.md). Every row is as long as the longest piece. These are the bytes for a train, in ordinary pieces, if one module is twice as large and any two nodes may be lost. They are counted, not measured.

| | 16 modules, 10 nodes | 56 modules, 56 nodes |
|---|---|---|
| Now | 17 + 8 | 57 + 8 |
| Only two rows are long | 17 + 6 | 57 + 6 |
| The long piece is folded into two columns of the code | 17 + 6 | 57 + 4 |
| With no large module | 16 + 4 | 56 + 4 |

Parity can never be less than the bytes on the two fullest nodes, so the small hall cannot get back to its usual share.
Folding is the better design. The row's length goes into the verdict and each parity record, where zero means the longest piece, and a piece takes a place on its node for each of its columns.
But "any 56 pieces of the 60" then no longer holds, and layouts, the catalog's floor, adoption, the margins and `salvage` all count pieces so. A row's length must also be fixed before the pieces have grown.
That is easier once the offers give each piece's size. Until then, turns at least spread the large module and the long rows over all links.

### A few copies of the ledger

This was [built later](ledger-copies.md).

Six copies on different failure domains would be 8.6 kB a train on 128 nodes, in place of 184. The placement would name their holders, with none meaning all.
These rely on each node having the ledger: finding a removed parity file (`piece_server.cpp`), placing a freed range anew, `verify`'s list of missing copies, and `salvage` from some of the folders.
It is also a weaker promise: after a loss beyond parity, the modules that are left can today always be read with their verdicts.
