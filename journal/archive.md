# Export, the archive, and freeing

A shift stores 139 TB, and all of it left through one client. The storage nodes should write it out themselves, as it is recorded, and make room as they go.
That adds a third way to remove saved bytes, beside `run delete` and keep promises.

## Who writes

| Option | Why not, or why |
|---|---|
| The storage process copies its sealed files | They are not what `fetch` gives: a module may be in several segments on several nodes, and lacks its masks. A dead node's share would need other code. And a write to a hung mount would sit in the threads and the process that take the beam |
| One node fetches a whole range | Reuses `fetch` as it is, but 7/8 of the bytes would enter a storage node by the link that the beam fills |
| **A client beside each storage node fetches that node's modules** | Chosen. It is `fetch_frames` with a choice of modules, so rebuilding, masks and yielding come with it. Its bytes cross loopback, and then the archive's link. A hang stops only that process |

An exporter runs only while there is an archive or an order, so other halls pay nothing for it. At first one process served both. An `export` to a frozen disk then took all its threads and job slots, and nothing
was archived. Now each has its own process. Separate threads would not do, since some calls on a folder are made from the session's thread. An exporter's poll tells which it is: only the archive's names a label or a trouble.

Exporters keep no state. The coordinator works out their jobs from the catalog and from who polls, and each outcome is a conditional command. A job may be done twice:
a file is written in a folder of drafts, fsynced, read back with `O_DIRECT` against the ledger, and only then renamed. So no lock is held while frames are written, and a paused node blocks nobody.
The manifest keeps its single lock, held for one append, for the constants, or for the closing tables. A process that is paused just then holds up that run's listing, and so its freeing, but never recording.

## What freeing rests on

1. Each module's file was read back whole, against the digests of one ledger (`NoteExport`, which names that ledger).
2. The range is in the synced manifest, and its ledger is final.
3. Just now, between two readings of the archive's label, the files' indexes and the manifest still fit that ledger, and the files are the very ones that this job has read whole (`FreeRange`).
4. The storage node has the order in its own copy of the catalog. It removes only what that ledger lists, so unlisted pieces stay.

Step 3 is why nothing is freed during an outage, not even what was verified before it. The catalog's word alone would have freed the last copy of a folder that somebody had removed.
The price is that room must be made ahead: half of the disks, between a minute and an hour of beam.

Wrong guess: that step 3 need read no pixels, which spared the archive's link a third pass. Hours may lie between steps 1 and 3. Nine bytes overwritten in an archived file in that time cost 16 trains, since the hall freed its sound copy.
So step 3 now reads every byte. One node cannot read at the beam's rate, so the nodes take ranges in turn, one at a time. Sparing files that were read a moment ago would help only a hall with no room ahead,
and the exporter that frees a range is not the one that read its modules.

Ledger blocks stay on the hall. They are small, `ledger` and the closing tables need no archive, and a freed range is repaired like any other, with a share of one block.

The label is written only by `archive init`. Writing it at first sight would take an empty mount point for the archive on the first day.

The configuration refuses an archive inside the hall's own folders by name alone, since every command loads it, and resolving a path on a mount that hangs would stop them all. `archive init` follows symbolic links too.
`fetch` knows an archive by its label too, since a client may have it mounted at another path. It may only renew a complete folder there, as any other choice of trains would keep the exporters out.
For the same reason as the configuration, `run delete` gives up its look at an export after 5 s. It once repeated the catalog's word, and called a run archived whose folder had been removed.

## Stale catalogs

The simulator gives every eighth seed an archive, and an exporter that also asks to free ranges at random. Its invariant lets a piece go only if some log ordered that and the simulated archive holds the whole train.

Wrong guess: that two parted catalogs would never both free. After `recover --give-up`, one side adopted a train again, which gave the same pieces a ledger with another checksum, and freed it.
The other side won the merge, and its range could never be sealed, since the pieces were gone. Carrying the freeing over to a ledger that nobody had checked would have been a guess.
So such a range is marked overdue, checked against the winning ledger, and then freed again. If the ledgers name different attempts for some trains and the same for others, the export of that range
stays stuck and `status` says so. No byte is lost: an exporter moves a file that does not fit to `changed/`, and never deletes one.

If every copy of the catalog goes back to before a freeing, the hall reports those trains as missing until it frees them again. The archive still has them.

## Speed

`bench/archive speed` with 4 nodes, at a load of about 100 on 32 cores, as a share of the slower cap. These exports have 16 ranges and last at least 16 s.

| Change | Disk is slower | Link is slower |
|---|---|---|
| First version: 4 jobs at once, and each is finished once begun | 58% | 23% |
| Drop a job that has been given to another node; at most 2 jobs write while others are read back on threads of their own | 86% | 43% |
| A job stops counting as a writer before its checksums are read, and 3 may write | | 62% |

The first exporter to start had been given every node's modules of four ranges, and wrote them although their owners came a moment later. In the real hall that would have been 300 GB after each outage.

Wrong guess: that the rest came from the model. It let one 5 MB read hold a 20 MB/s link for 0.25 s, and each file's few small reads waited behind those in turn. A network file system interleaves its requests, so the
model now does too, and an export has 32 ranges and lasts 32 s. That alone gave only 67%, so the model was not the main cause. A new job's look for files that were already there
waited in the reading threads' queue, behind whole files, while it counted as a writer. With that look on a thread of its own, and 8 jobs at once, it is 84%.
[measurements.md](measurements.md#export-and-the-archive) has the later figures. A run still ends with a stretch in which files are only read back.

## With a node dead

Every train is read twice: once for its own modules, and once to rebuild the dead node's. Wrong guess: that this was why such an export made a quarter of the limit.
[A patch](alternatives/storage/export-whole-ranges.patch) gives the whole range to the node that rebuilds, so that each train is read once. One export each, with 8 nodes, disks of 10 MB/s and a load over 100:

| MB/s, of a limit of 70 for seven disks | With repair put off (`--repair-after 1000`) | With repair |
|---|---|---|
| Each node writes its own modules | 33.9 | 20.4 |
| Whole ranges | 41.1 | 19.1 |
| Also those under repair, and from the newest on, so as not to meet repair | | 19.0 |

The last column's second and third exports had twice the bytes of the others. Repair begins after 10 s and reads every train from the same disks, and then the patch gains nothing. So it is not used.
Repair and export could share one reading. That was not tried.

## A real network file system

MooseFS and GlusterFS from Debian's packages, through FUSE, on 22 virtual machines. Each storage node's one link carried both the hall's traffic and the export, and was capped at 33.5 MB/s each way.

| Links slower | 2 nodes | 4 | 8 |
|---|---|---|---|
| GlusterFS, files of 4, 8 and 16 MB | 31% | 34% | 42% |
| MooseFS, the same | 43% | 46% | 44% |
| With 32 jobs and 64 threads of each kind, and 12 writers (4 nodes) or 3 (8 nodes) | | 45% | 46% |
| Files of 33 or 67 MB, 2 writers, and a range's files listed all at once | 61% | Not done in 150 s | 53% |

Each is one export. On the same MooseFS mount, `cp` of the small files made 76% alone and 90% with four at once. `dd` that also read each file back made 63% with 8 at once, and 71% with 32.

- The preloaded model has no round trips, and so hid the cost. Here a `stat` waited 50 to 300 ms behind the frames, and a file takes dozens of such calls, one after another.
- Wrong guess: that more jobs and threads would hide them. The kernel may serialize the calls within a folder; that was not checked.
- Reading back is not free on a full-duplex link, since each direction's requests and replies queue behind the other's data. Four large `dd`s each way made 77% to 88%.
- Drafts are no longer summed, which nobody used, and listing looks at a range's files at once. Their gains were not measured apart from that of the larger files.
- In the export that did not end, the hall's links to one storage node timed out again and again. It resumed and ended when the cap was lifted. The cause was not traced. The exporter's traffic is not paced, and that hall was also the slowest with the disks capped.
- A file is read back only once it is whole, so an export ends with seconds in which the disks rest. Reading it back as it is written would shorten that.
- When the file system ran out of room, `export` named the cause and failed, as it should.

## A crash on the way

`make_shared<Findings>` in the client made builders crash. Two unrelated structs had that name in one namespace, and the linker kept one of the two instantiations.

## Earlier figures

Before the second read-back, the 30 minutes of `bench/archive shift` were archived 7 s after the last trigger. With it they took 40 s, at a load of 150 on 32 cores, so the two cannot be compared.
That run had the patch for whole ranges. `bench/reading follow` once had slowest trains of 3.5 s (healthy), 3.1 s (killed) and 5.0 s (paused).
