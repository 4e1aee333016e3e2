# Losses beyond parity

## The problem

Two storage nodes lost their disks during a run. The run stayed `draining` for ever with every train "complete", and `run wait` and `verify` hung. `fetch` left out each file that lacked one train.
A node could say only "I hold my whole share", so one train that could not be rebuilt also kept any drain from ending, and two dead nodes kept every range where it was.

## Options

These were weighed on paper. Only the last was built.

| Who says what is gone | Why not |
|---|---|
| A new verdict | Verdicts never change, old ones are in ledgers on the very disks, and a loss must be taken back if a disk returns |
| The coordinator, from a survey | It would have to fetch ledgers, and go over every range after each death. The nodes do both already |
| Any node, for the whole range | Two nodes that see different peers would undo each other's word for ever |
| A field of `Hold` | The file with the gap would be shown before the catalog names the gap. And a node that holds already, and has since lost its disk, could not speak |
| **Each node, for its own share, in a command of its own** | Each module of each train is in exactly one share, so the notes never overlap. A loss is taken back only when its keeper really has the piece |

A note is a step function from rows to modules, so two lost disks cost two entries a node and range. `storage/loss_watch.h` has the invariants.
Absent nodes are waited for as long as `patience_s`, once for all ranges. Waiting for each of eight ranges in turn would take three hours for a shift's 2,000.

## What the simulator and the tests found

- **A wrong note did harm after all.** Five of seven nodes were away for longer than `patience_s`, and the ranges settled on two. When the first came back, it handed its piece over and deleted it, as the rules allowed.
  The train then no longer survived one node, though it would have a moment later (`--outages`, seed 42). Now only a node that drains gives up part of a damaged range.
  The placement also keeps `former` while a note names absent nodes, so a rack that returns gets its ranges back.
- **Sealing drops what it is not told to keep**, and a piece that once failed to read is not listed. So sealing around a gap could have turned a passing read error into a loss. That was seen by reading.
  An open file with a gap is now audited first, and is left alone if it has any damage.
- That damage then made each survey call for another pass, twice a second. Listings no longer do so for a range whose loss is recorded.
- A dark run that had finished without some constants had its frames freed for the archive. So the constants could not be made when the nodes returned. Such frames now stay.
- The placer takes a node that is blocked for 8 s for cut off. One that only waits to note a loss must not count, or the share goes from node to node.

A planted bug that shows a file before its gap is noted fails at seed 34. Operators' mistakes with two folders give such losses in the ordinary seeds.

## The placer

It walked every range four times a second. It now follows the commands for the unsettled ones, and goes round the rest with two cursors: one finds ranges that have lost nodes, 4,096 a scan, and one tries other moves, 512 a scan.
An index by node would find a dead node's ranges at once, but those are nearly all ranges, and only eight move at a time.
The price is that with 100,000 ranges the worst may be found 6 s late. `status` still walks all ranges.

I guessed that the catalog's count of changes would show any change by other means than single commands. A merge counted as exactly one, and runs were never placed.

## Room

The review's order was sealing, parity, repair, the run, drains. Two places differ.

- Parity for a train that is on disk may use the room for sealing. A file can be sealed later, but "lost" is for good.
- The run still comes before repair. Room for a lost node's share is a third of all disks in a hall of three nodes, and insurance must not end a run.

A drain is admitted on the room for trains instead of free bytes, with each run's real parity. Any drain shortens a run that has no end, so no reserve is right; it may take half.

A run that leaves itself no room to be sealed, with many more nodes than modules, did not recur in 200 seeds of each of three scripts that try for it. Nothing was changed for it.
