# Files and folders of a long run

## The problem

A storage node read a run's whole folder for each range. Past 640 KiB it tried 7,900 possible names instead. At 2 kHz its CPU for a train grew from 156 to 1,767 microseconds,
and `verify` from 6 to 371 ms for a range. Files of 256 trains made that come within minutes: 30 s at 1 kHz were 944 files.

## Finding a range's files

| Way | Why not |
|---|---|
| Try only the names that the run can have | The shelf knows neither the modules nor the detector, on purpose: `salvage` and a node without a catalog use it too |
| A folder for each range | Users open `runs/rNNNN/*.h5` |
| inotify | It misses changes over NFS, and a user has 128 instances, which one machine's nodes and disks can exceed |
| Tell the node's own changes from others' by the folder's time | Its own come from several threads, within one tick of that clock |
| **Keep the list of names, add what the node makes, and read again for at most 1% of the time** | Built, as `FolderIndex` |

A folder of under 8 KiB is still read each time. A large one that has been quiet is read at once when it changes, so files that an operator puts back are seen as before.
The price: while the node itself keeps changing a large folder, such a file is seen up to a hundred readings' time late. A removed file is noticed at once, since each listed file is opened.
The list takes 12 bytes for a file. Parsing a name formatted 62 candidates, and now formats three.

With 2 modules of tiny frames at 1 kHz on three storage nodes, on tmpfs and a busy machine, in a build at -O1, one run each:

| Files in a node's folder | Few | 33,000 more, all of them empty and of other names |
|---|---|---|
| Storage while recording, microseconds a train | 160 | 188 |
| `verify`, CPU-ms for a range | 4.7 | 4.1 |

No run of hours has been made with it.

## The length of a file

The default is the power of two that gives a file at most 30 s and 12 GB of raw frames, and never under the 256 trains of before. So the 10 Hz hall's files are unchanged.
It stops at 4,096 trains, and 131,072 pieces in a range. That limit is an estimate and not a measurement: each node lays out all of a range's trains in one step of its loop,
and the catalog holds all their verdicts until they are sealed. It can rise once several trains share a verdict.

## Event lists

An array of varying length is a dataset and a virtual mapping for each train, and HDF5 needs kilobytes for each while the file is sealed.
Copying the lists into one dataset would be smaller on disk for short lists, but would store long ones twice. So a run shortens its ranges instead.

I expected that alone to do. These are 16 lists in each of 16,384 trains, with 21 MB of events:

| Lists in a file | Peak of the storage node; of `fetch` (MB) |
|---|---|
| All 262,144 | About 700; 700 |
| 32,768 | 627 and 768; 940 |
| 8,192 | 535; 573 |
| 8,192, with `MALLOC_ARENA_MAX=1` | 129; 164 |
| **8,192, and `malloc_trim` after such a file** | 206; 249 |

It looked like a leak in libhdf5, but a probe that made the same calls lost nothing. Each thread that had once sealed a file kept that much in its own heap.
The files are still eight times the size of their data.
