# Further sources

## The problem

Real runs have cameras, digitizers and pulse energies beside the detector. Recorded as device values, pulse energies that came 20 ms
after the trigger were stored under the next train, and arrays stopped at 8,192 values. Such data needs its own train ID, and the
promises that frames have, without delaying them.

## Where it lives

| Option | Result |
|---|---|
| More modules in the run's `Shape` | Not built. One verdict would wait for the latest source, and parity is as long as the longest piece |
| A new kind of piece | Not built. It needs its own placement, repair, audit and export |
| **A *track*: a `Run` of one module for each source** | Chosen. Placement, sealing, repair, scrub and freeing needed almost no change |

A track needs a `RunId`, and run numbers must stay consecutive. Record headers have 32 bits for it. So a track's ID is a mark, the run's
number and an index, and `RunId` has comparison operators that rank a track just before its run. Checks such as "is this run newer than
my copy of the catalog?" then hold for tracks untouched. The price is 63 sources, in runs numbered up to 33 million. One place assumed
that the ID after `n` is `n + 1`: the simulated disk.

`open_runs()` leaves tracks out, so front-ends, builders and the table planner do not see them. A track follows its run's table.
Each has its own manifest and drafts in the run's folder, so exporters write and free them independently.

## Who stores it

| Option | Result |
|---|---|
| A node for each source | Not built. Adding a source would add a node, and data would wait in a second process that can die |
| The builders | Not built. It needs takeover, and shares their links and memory with the frames |
| **The program itself, with the builders' `Delivery` and `VerdictQueue`** | Chosen. Only the program's death loses data. A device server or a second detector's node can hold a `Supplier` too |

It costs links to all storage nodes, an operator's rights, and a whole copy as parity.

Lateness is judged in the program, as a train is handed in. Had the hall judged it on arrival, its own stalls would make data late.
The program's reports then keep the coordinator off the train. A track may decide a train only once its run has got that far, so a stop
never has to lengthen a run.

## Lengths that vary

HDF5 adopts a piece's bytes where they lie, as chunks, and a dataset's chunks are of one size. A chunk for each event would take more
index than data. So each train is a dataset of one chunk, and a virtual dataset joins them.

## What went wrong

- **IDs that go back stored arrays under the wrong trigger**, in two ways. Trains held from before the step looked early, and waited for
  the next run. And trains from after it filled the gaps of the run that it had ended. I had assumed that an ID names one trigger.
  With a detector's own IDs, a train is now stored only once a step before its handing in would be known (`supplier/id_watch.h`).
- A stop closed the tracks' last ranges, but the placer looked only at the run that the command named.
- A program outlives a restart of the whole hall, which no builder does. It counted an acknowledgement from before two folders were
  swapped, and both copies were then on one disk. It now sends again to a node that comes back.
- An epoch could begin just after the coordinator's clock had stepped, with a time ten years ago, so that no train was in doubt. For frames
  a second rule hid that. A track's saved train was called missing. An epoch now waits until the time is known.
- All of a track's HDF5 files may be on one node, so `salvage` with no catalog could not read the other copy. Its ledgers now describe it.
- A `multiprocessing` child runs no `atexit` functions, and so lost its last trains in silence.

## Measured

Built with `-O1`, on 32 cores at a load of 55 to 85, so these show only the order of size.

| | Three runs |
|---|---|
| CPU seconds for each GB, in a Python program that sends 20 MB at 10 Hz | 1.27, 0.97, 0.89, of which 0.62, 0.47, 0.41 in `send` |
| The detector's median time to a verdict, alone, of 150 trains | 9.6, 13.6, 11.7 ms |
| With twelve sources of 4 kB, in alternate runs | 9.1, 13.9, 12.8 ms |
| Its p99, alone | 20, 44, 82 ms |
| With those sources | 28, 48, 56 ms |

The noise is far above the 10% that the p99 may grow by, so that is not shown. Nor was 1 GB/s sustained.

## A pause that looked like a step back

Under load, 7 of 14 halls called a source's trains doubtful after a pause of the detector. A control node reports a silent detector's last train with the present time.
So one that had yet to see the pause end gave a lower ID at a later time, which is what a step back looks like. `IdWatch` now passes over the train at which the detector paused.

## `send` waited for a busy thread

After a 20 s stall of storage at 2 kHz, punctual programs were refused as late for 30 s. Each `send` had the supplier's thread judge the train, and so waited for one round of its loop.
I suspected the walks in each tick, but the profile was flat, with no function of the product over 3%. The thread was simply never idle while it worked off 40,000 trains.

| Option | Result |
|---|---|
| Fewer visits in a tick | Done before, and not enough |
| Judge by a copy of what the catalog says | Not built. With a detector's own IDs that needs the verdicts, or a second rule |
| **Judge on the caller's thread, under a lock that the supplier takes only to change the catalog or the set of held trains** | Chosen (`supplier/reception.h`). Only a train that finds no room, or its ID taken, still waits for the loop |

| Three programs, `-O1`, one run each | Load on 32 cores | Accepted | Refused |
|---|---|---|---|
| Before | 91 | 198,549 | 76,821 |
| After | 123 | 305,919 | 0 |

Four walks did grow with the backlog: two of the dropped trains, one for each `send` to a full memory, and one for each new link. With a full memory, a train took 8,395 basic blocks
among 5,000 trains and 21,991 among 20,000. It now takes 5,070 and 6,110.

## A wait that began anew with each fault

Under repeated control faults, runs waited up to 81 s, while later ones finished. Those that I looked at had a train that nobody had handed in. The coordinator called no train missing until it had
listened for 15 s without a break, in case a program was away. Faults that came closer together than that held such runs open without end.

Now the 15 s are counted on a clock that stands still during a fault, and for 2 s after it. A gap holds back only the trains whose time ran out after it may have begun, since only those can be with a program that started in it.
While the coordinator is under 15 s old, the first control node that is older sweeps the tracks.

The tests for this found a loss. A coordinator that had been paused did not always count that as a gap. It then called the train of a paused program missing, if that had started meanwhile: 3 of 5 seeds.

Listing the programs in the catalog would remove the wait, but changes a stored format, so it was not built. Without it, two limits follow from the code. Control nodes that all restart every 15 s call no source's train missing.
And a program is not waited for if it starts and falls silent within a pause of the coordinator of under 2 s.

## A slow disk held runs open

Before it calls a train missing, the coordinator asks storage whether it was stored. It waited without end for a node that kept saying that it was still looking, and four simulated halls with one slow disk did not finish their runs.
For a track it now does without such nodes after 5 s, if the run's floor allows their loss. For frames it still waits, since a slow disk may have modules that the others lack.

Random stories seldom came here, as most ended within the 15 s in which a new hall calls nothing missing. Most now wait those out first.

## An untrue `no_run`

With a detector's own IDs, a train got `no_run` 2 s after it was handed in, even if its trigger was yet to come. A run that started meanwhile then said that it had not been handed in.

Waiting for every train that is ahead would hold `flush` for as long as a detector is off, or for ever after a long step back. So a train now waits for its trigger only while the IDs are on their way to it (`IdWatch::approaches`).
If a run then has it, it is missing because it came too early, and the ledger calls its ID doubtful. An early train whose place a punctual one takes is also told `missing`.
After a pause or a step back it gets `no_run` as before, since its ID may then name another trigger than the one that was meant.
