# Storage explains itself

## The problem

Storage trusted the catalog, and a folder did not know whose it was. The catalog's `Hold` says what a
node held once. After two folders were swapped, each node found files outside its share, read in the
catalog that the others held them, and deleted them. A run number was the only name of a run, so a
new "run 1" sealed its files over the old one's.

The new system tests, on the released program (f3bd1d3):

| Test | There |
|---|---|
| Folders swapped in two pairs, 160 trains | `fetch` exits 1: too little is left of several ranges |
| `ENODATA`, `EILSEQ` | Not repaired within 90 s |
| `EIO` in one sector | 686 KB rebuilt, for a piece of 47 KB |
| Modules stored, no parity, no copy in memory | 34 of 40 readable trains called lost |
| 32 modules, 2 nodes, 16,384 trains in a range | Both storage nodes abort on the size of a frame |

## Two mechanisms, because either alone leaves a hole

| | Labels only | Promises only | Both |
|---|---|---|---|
| Swapped folders | Named, and nothing moves | Safe, but whole disks are copied without a word | Named |
| Swapped before their first labels | **Data lost:** each gets the wrong label | Safe | Safe |
| A keeper has an old disk, or rot | **A needed copy goes** | Safe | Safe |
| Another hall's folder | Untouched | **Its runs are deleted as unknown** | Untouched |

"Labels only" is the planted bug `withdraw_on_the_catalogs_word`, which the simulator catches.
"Promises only" was not built; its column is reasoning.

## Labels

The policy is in one decorator, `GuardedShelf`, above the disk driver, so the simulator runs it too.
Each call costs two or three `stat`s more; a label is read again only when its file changes.

- **A misplaced folder is read, and never changed.** The alternative was to relabel it and let repair
  move the data, which is safe with promises. But it copies two whole disks because of a mistake that
  takes a minute to undo. An operator who wants that removes the label.
- **The migration has no steps.** A folder without a label gets one when its contents agree with the
  catalog: ledger checksums, and train IDs within the run. The same code labels a new disk and
  replaces a rotten label. Files are not rewritten; old ones are told apart by their train IDs.
- **The owner of an unlabelled folder is not guessed** from the modules in it. An old backup holds the
  share of an earlier placement, and a wrong guess would leave a healthy node read-only after an upgrade.
- **A file names its run in its first page**, not in each record. That keeps format 1, and costs one
  page for each file.
- **A piece of a run that the node has not heard of is refused**, since its folder could not be labelled.
  The builder parks it. Without a catalog, a node still takes pieces that fit a labelled run.
- **A foreign file is left where it is**, though that keeps its range from being repaired on that node.
  Renaming it aside would heal more, but the next copy of the same name would need a rule too.

## Promises

A node asks every node of the placement, and not only the new home of each piece. With three folders
rotated, a node that asks only the new home leaves that home with two shares while the third node has
none yet, and the range would not survive that home's loss.

Keepers read only the pieces in question. Auditing the range would make one parked piece cost a
reread of 256 trains on every node, under beam. A row of parity that the new layout has no use for has
no keeper, so its whole train is read.

Passes never wait for each other, or two nodes that swap files would deadlock. The asker's pass ends,
the keepers make one each, and the asker deletes in a second.

The first plan was a file of promised versions for each range. The catalog's record on the same disk
already does that: a node acts only on a catalog that continues it, so writing it before the promise
leaves is enough. There is no new state to migrate, delete or renumber after a recovery.

A promise cannot cover a keeper's disk failing just after it was given. That is one disk, which parity covers.

## Salvage

The coordinator cannot call a train saved and add parity afterwards, since saved means that it
survives a disk. So it has the storage nodes add what the layout lacks, with the repair's rebuilder,
and adopts the train in a later sweep. Until `patience_s` has passed, it gives no other verdict.

An attempt with some modules and no parity is not salvaged. Nothing says that its builder is not
merely paused, with more modules and a different parity under the same key.

## Listings

A node's listing of a range can reach 48 MB (64 modules, 2 nodes, 16,384 trains). Sending it in
several messages at once would pass the 64 MiB that may wait on a link as soon as two are asked for,
so the asker fetches it in pages of 16,384 pieces.

## Bad sectors

A failed read is halved until one page is left, which takes 22 more reads for one bad page in a scan
window of 8 MiB. That page reads as 0xff and fails its piece's checksum like any other damage.

## What the tests found

- **The upgrade sealed every file again.** A seal stores the run's settings, to tell whether it is
  current, and `RunSettings` had gained a field. Nothing was lost, but every stored byte would have been
  read. The test of the migration compares hashes, and the seal now has a frozen encoding.
- **One disk was counted for two nodes.** Node 0 said `Hold`, the unlabelled folders were swapped, and
  node 1 said `Hold` for the same disk, so the ledger left the catalog with one copy. I had assumed that
  only deletions needed care. Before a node labels a folder that has runs in it, it now has unsettled
  ranges placed anew.
- **`up` waited 120 s** for a node that only an operator could help. It now reports that at once.
- **An unlabelled folder of a deleted run stays**, with a warning. The order names an identity that the
  folder cannot show. The simulator's check for leftovers allows just that case.

With the old `withdraw` planted, 203 of 5,000 seeds fail. Most stop at the older and stricter check, that a
range survives any one node; 3 go straight to a destroyed train.
