# A check of sources and spots

A model that wrote none of the code recorded what clients sent and got back while nodes failed. It judged that record against the brief, `docs/promises.md`, and the guides to sources and spots.
No saved train or array was lost or wrong, and no frame that should have been kept was dropped. Four other things [broke](#finds).

## Method

Each hall had 2 modules of small frames, 3 builders, 3 or 4 storage nodes and 3 control nodes, at 10 Hz or 2 kHz. Clients started, stopped, edited, followed and fetched runs throughout. Some halls also had tunings, a Python device, an archive, or three programs that handed in arrays late and out of order.
Afterwards each run was fetched and verified, and fetched again with a storage node dead. In the later halls at 10 Hz, the sources were also salvaged without that node.

The faults were kills, pauses and one-way cuts; a storage node, control node and builder at once; empty and old disks; frozen control disks; all storage or all control nodes away for up to 55 s; killed and paused programs; and power cuts that dropped unsynced writes, also with a storage disk or all control disks emptied.

| Commit | Has | Halls |
|---|---|---|
| 47dc2d61, a release build | Neither | 3 |
| Working copies near b69ccca7 and f428cba9 | Sources; spots | 13; 2 |
| c4434d06 | Spots | 1 |
| 5a35d5f2, which has the code of 63393bd5 | Both | 12 |

That makes 323 runs, with 678,555 complete trains. All ran on one overloaded machine, and all but the first three at `-O1`, so this says nothing of speed. One more hall was spoilt by the script. A 13th hall at 5a35d5f2, and those [after the fixes](#after-the-fixes), are not in these counts. The scripts are not in the repository.

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| Each train has one verdict, and one outcome for each source, and they do not change | Held, with the stated exception below | Ledgers that were followed and polled, against the final ones |
| A saved train survives and reads back bit for bit, in ordered files | Held | 522 million pixels |
| A source's `stored` is true. `no_run`, `not_due`, `Refused` and `Failed` are too | Held | 375,024 `stored` receipts against ledgers and files; 138,699 comparisons of a train's arrays |
| An accepted train is lost only if its program dies or is away for 15 s, or storage takes nothing for `patience_s` | **Broke** once | Find 4 |
| `send` does not wait for the hall | **Broke** at 2 kHz | Find 3 |
| A slow or absent source makes no train partial | Held | Killed and paused programs |
| A run finishes once no source is pending | **Broke** with a recorded device | Find 1 |
| `--keep spots` gives each frame its true reason under the tuning in force, drops only blanks, and stores the rest bit for bit | Held | 24,996 frames against the project's NumPy model, of which 1,268 were hits and 681 lacked a module. `tuning in doubt` was accepted wherever it came: 2,407 frames |
| One fault of a builder, storage node or control node costs no train, and nor does an outage of all control nodes | Held | |
| A stall of all storage costs nothing while builders have memory | Held at 10 Hz. **Broke** at 2 kHz | Find 2 |
| A start, stop, edit or `run wait` that succeeded stays true. A refused start makes no run | Held | 323 starts, 44 refusals, 1,809 edits |
| A setting that succeeded was applied once, and a refused one never. A driver does not start with an older value | Held | 1,587 settings, 12 refusals, 24 starts |
| The archive gets every run, and `salvage` gives every stored train of a source | Held | 86 and 159 runs |
| An empty or old disk is repaired | Held | At 2 kHz, half of a run was still unprotected after 90 s of further recording. It was whole by the end |
| Overload, speed, clocks, UDP and a detector's own IDs, streams, subscribers, recorded values, deletion, freeing, drains, write-offs, upgrades, security, `photons` runs, peak lists, two programs for one source | Not tried | |

The exception is a power cut that takes the control disks. In three halls, the last one or two trains were decided again with the same outcome. A source's `stored` went back to `pending` for some seconds, and was then `stored` again.

## Finds

| | Find | Seen | Likely cause |
|---|---|---|---|
| 1 | With sources and a recorded device, and no fault, a run finishes over 30 s after its last train. With either alone it takes 0 to 2 s as a rule | In all 6 such halls | `ReadingsWriter::holds_back` waits `kLongestHold` for readings that a source's ranges never get |
| 2 | At 2 kHz, a 20 s pause of all storage loses the trains after the first 15 s, with or without sources. Builders were using 0.25 GB of their 16 GB | 4 of 4 pauses in a long run, also at 47dc2d61: 7,564 to 10,264 trains | A builder holds at most `kMostOpenTrains`, 20,000, and second copies count. 0.4.0 has that limit too |
| 3 | For 30 s after that pause, `send` takes only some hundreds of trains a second at first, so a punctual program is refused as late | 3 of 3, near b69ccca7 | Each tick of `Supplier` visits all 40,000 held trains, and `send` waits for that thread |
| 4 | A program that had sent early was paused for 12 s, while a control node restarted. 17 accepted trains were called missing, and their receipts said so | Once near b69ccca7. In 0 of 9 tries at 5a35d5f2 | A coordinator that has never heard the program does not give it its 15 s |

The causes come from reading the code, and for find 3 from a profile. All four were open at 63393bd5, as far as this check can tell.

One delay is unexplained. While control faults followed each other, some runs waited up to 81 s for a source's train, though later runs had finished.

One suspicion was wrong: repair seemed to take 45 s in halls with sources. That was `verify`, waiting for find 1.

## After the fixes

Four halls ran on aa994549, a working copy of 7b6ea194 with fixes for finds 1 and 2. None gave a wrong answer or lost saved data. Nothing later was run.

| Find | State |
|---|---|
| 1 | Fixed. Runs finished after 1 to 3 s, or later if the control nodes or the power failed meanwhile |
| 2 | The limit is gone, but the pause can still cost trains. As storage resumed, front-ends overflowed: one try lost 12,306 of 90,000 trains and had 1,952 partial, and another had 32 partial. A third run, which stopped as the pause ended, was whole. The machine had a load of about 80 on 32 cores, so it is open whether a quiet one loses any |
| 3 | Open, and seen again |
| 4 | Not fixed, and not tried again |

[Further sources](further-sources.md#send-waited-for-a-busy-thread) has the later fixes of find 3 and of the unexplained delay.
