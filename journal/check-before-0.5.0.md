# The check before 0.5.0

A model that wrote none of the code recorded what clients sent and got back while nodes failed, and judged that record against the brief and the manual.
The commit checked is 11c16295, which has the code of 0db4ee89.

No saved train, array or device value was lost or wrong. [Six things broke](#finds). One is fixed, and the worst is that a fault can cost trains at 2 kHz on a starved machine.
[A repeat](#the-repeat-at-1ccc41a0) found two more, in streams and in the archive. Both are fixed, and [the last pass](#the-last-pass-at-8a640913) met neither.

## Method

One script runs 18 halls of real processes, each in its own namespaces, in about 11 minutes. It is not in the repository.
A hall had 2 or 5 modules of small frames, at 10 Hz or 2 kHz, replayed, synthetic or sent as UDP packets. It had 3 to 5 storage nodes and 3 control nodes, or 12 and 5.

Clients started, stopped, edited, followed and fetched runs throughout. Depending on the hall, others deleted runs, tuned `--keep spots`, handed in three sources, shared a stream, and set and watched devices.
Afterwards each run was fetched and verified, and fetched again with one storage node dead, or two of twelve. Except on small disks, it was then salvaged without those nodes.

The faults were kills, pauses, cuts, rolling restarts, empty and old disks, frozen control disks, and power cuts that dropped unsynced writes.
Others were drains, write-offs, full disks, steps of clocks, bad packets, and train IDs that paused or jumped. With twelve storage nodes, up to two of them, two control nodes and a builder failed at once.
Each hall draws faults from its list for a fixed time, so one pass does not meet them all.

| Commit | Halls | Faults | Runs | Complete trains |
|---|---|---|---|---|
| Six from 53ced246 to 59e892c8 | 67 | 330 | 683 | 1,073,896 |
| 11c16295 | 18 | 86 | 150 | 305,888 |

A few of those faults are idle steps. Halls that only tried the script or chased a find are not counted. Nor is a pass at 04a1cf4d that was broken off, or one hall that ran out of time while it was judged.
All ran at `-O1` on one machine of 32 cores, with a load of 35 to 330, much of it the check's own. So this says nothing of speed.
The judges of streams and devices are new, and found all five errors that were planted in a record. Those of ledgers, files, pixels and spots are the project's.

## The promises

The counts are those at 11c16295.

| Promise | Verdict | Evidence |
|---|---|---|
| Each train has one verdict, which does not change. No run number is used twice | Held | Followed ledgers against final ones. At 6b53a342 one train was decided again, with the same outcome, after a power cut that took the control disks. The manual allows that |
| A saved train reads back bit for bit, in ordered files, after the declared loss | Held | 881 million pixels. Of the 150 runs that were fetched with nodes dead, about 300 trains each at most were compared |
| The failure of builders, storage nodes or control nodes within the declared loss costs no train | Held at 10 Hz. **Broke** at 2 kHz | Find 1 |
| A stall of all storage costs nothing while builders have memory | **Broke** at 2 kHz | Find 2 |
| Nodes can be restarted in turn, also with a storage node dead | Held | |
| An empty or old disk is repaired | Held, but slowly at 2 kHz | Find 5 |
| A start, stop, edit or deletion that succeeded stays true, and a refused one did nothing | Held | 150 starts, 39 refusals, 1,088 edits, 13 deletions and 46 refused ones |
| A drained node may be switched off, and runs then survive one more loss | Held after a fix | Find 3. 2 drains, and 22 earlier |
| A write-off deletes nothing | Held | 3 write-offs. One folder returned, and kept its files |
| `salvage` gives every saved train | Held | 137 runs |
| The archive gets every run, and freed trains can be fetched | Held | 28 runs, 556 freed trains |
| A run that fills the disks ends with no train lost | Held | |
| Bad packets, and IDs that pause or jump, give no wrong pixel | Held | 4 halls |
| A wrong clock makes no data wrong, and `status` names it | Held | 14 steps. All 9 of over 1 s were named; the rest were not checked. Earlier halls had steps of an hour |
| A source's receipts are true | `stored` held. `no_run` **broke** | 20,851 receipts. Find 4 |
| `--keep spots` drops only blanks, and gives true reasons | Held | 8,004 frames, with 414 hits. `tuning in doubt` was accepted wherever it came: 1,000 frames |
| A stream gives each saved train to one worker, or counts it | Held | 5,601 trains against the files |
| A command that succeeded was applied once and in order, and a refused one never | Held | 8,083 successes, 24 refusals, 42 unknown |
| Changes reach subscribers in order, with no silent gap | Held | 67,135 changes |
| They arrive within 500 ms | **Broke** once | Find 6 |
| Recorded values and `history` are true | Held | 13,192 and 3,664 values |
| Overload, speed and times to saved; racks; several disks; damaged files; misplaced folders; upgrades; security; `photons` runs; motors, stops, locks and EPICS; 100,000 devices | Not tried | The [earlier cases](#the-earlier-cases) touch several |

## Finds

| | Find | Seen | State |
|---|---|---|---|
| 1 | At 2 kHz, front-ends overflow for some seconds while nodes fail or return. The ledger has every such train | See below | Known issue 2.56 |
| 2 | At 2 kHz, a 20 s pause of all storage lost 13,228 of 90,000 trains, as storage resumed | 1 of 1, at 6b53a342 | Known issue 2.45. Not tried again |
| 3 | While sources were recorded in files of 16 trains, `drain` did not end. With 256 it took 27 s, and with no sources 2 s | 4 of 5, before eb9ad4bc | Fixed by that commit. The next nine that were timed took 2 to 15 s |
| 4 | With a detector's own IDs, a train that was handed in seconds early got the receipt `no_run`. A later run had its ID, and said that it was not handed in on time | 2 of 2, last at 6b53a342 | The last pass did not meet this case. [Fixed since](further-sources.md#an-untrue-no_run) |
| 5 | At 2 kHz, 105 s after two of twelve disks were emptied, a run of 13 s still had 603 unprotected trains. Repair made steady progress, and ended after the recording did | Once, at 3f4c7dcf | Known issue 2.57 |
| 6 | Eight changes reached a subscriber after 0.51 to 0.55 s, during a rolling restart at a load of about 300 | Once, at 11c16295 | Known issue 2.58 |

Find 1 first looked like a regression, so an older build was run beside the new one with the same seeds. These are the lost trains, of 56,000 to 150,000 in each hall:

| Commit | Load | 4 storage nodes | 12 | UDP |
|---|---|---|---|---|
| 53ced246 | About 75 | 0 | 0 | Not fully judged |
| 6b53a342 | 120, half of it at low priority | 0 | 0 | 0 |
| 04a1cf4d | 130 | 269 | 900 | 11,089 |
| 59e892c8, beside the next | 300 | 0 | 4,140 | |
| 11c16295 | 300 | 0 | 0 | 467 |
| 59e892c8, beside the next | 200 | | | 0 |
| 11c16295 | 200 | | 0 | 0 |

Both builds lose trains, and only on a starved machine. So few tries cannot show that they lose equally many, and none ran on a quiet machine.
At 11c16295, five partial trains of the UDP hall had the reason `the module was giving other train IDs than the rest`, which was untrue.

Three delays cost nothing:

- While control nodes kept restarting, runs waited up to 76 s for a train that a source's program had left out. That is known issue 2.47. At 11c16295 the longest wait was 52 s.
- At d8794094, a run with sources that filled the disks finished 48 s late. Nine receipts said `Unknown`, and their trains were stored. It did not recur in over 15 such halls.
- At d8794094 and 2 kHz, with three programs that could not keep up, runs finished up to 104 s late. Four more tries did not show it. `send` then took 0.38 ms, and at 59e892c8 0.03 ms.

Of the last two, only the script's output was kept, and their causes are not known.

## The earlier cases

Earlier checks left 177 scripts, each of which showed a bug of 0.3.1 or 0.4.0. None fails as it is written.

| At 11c16295 | Cases |
|---|---|
| Pass. At least seven do so because a command is refused | 168 |
| Cannot start without `trust_frame_counter`, and pass with it | 5 |
| Cannot start without it, and mix triggers with it | 2 |
| Needs `recover --without` and `salvage`, and then gets all 60 trains back. Its repeated `fetch` is no longer tested | 1 |
| Stopped for lack of time: `settings-fill-control-disks`, which passed at 53ced246 | 1 |

One of the refused cases also mixes triggers once it has that key. The three have a short burst, a restart, and a wrong `frames_per_train`. The manual and the changelog warn of this.

## The repeat at 1ccc41a0

Another model that wrote none of the code ran the same script with new seeds, on optimised GCC builds. No saved train, array or device value was lost or wrong.

| Commit | Load | Halls | Faults | Runs | Complete trains |
|---|---|---|---|---|---|
| 02b7fcba | 85 to 320 | 18 | 87 | 160 | 350,903 |
| 1ccc41a0 | 50 to 210 | 18 | 89 | 161 | 318,495 |

| Promise | At 1ccc41a0 | Evidence |
|---|---|---|
| Each train has one verdict, which does not change. No run number is used twice | Held | At 02b7fcba one train was decided again, with the same outcome, after a power cut that took the control disks. The manual allows that |
| A saved train reads back bit for bit, in ordered files, after the declared loss | Held | 1,060 million pixels. All 161 runs were fetched again with nodes dead |
| The failure of builders, storage nodes or control nodes within the declared loss costs no train | Held, also at 2 kHz | At 02b7fcba, 2,650 trains at 2 kHz were partial after three nodes were killed, at a load of 160 or more. That is find 1 |
| A stall of all storage costs nothing | Held at 10 Hz. Not tried at 2 kHz | One of 20 s |
| Rolling restarts, drains and write-offs, and the repair of empty or old disks | Held | 2 rolling restarts, 3 drains and 2 write-offs |
| A start, stop, edit or deletion that succeeded stays true, and a refused one did nothing | Held | 161 starts, 12 refusals, 1,127 edits, 15 deletions and 41 refused ones |
| `salvage` gives every saved train | Held | 147 runs |
| The archive gets every run | **Broke** | Find 8 |
| Freed trains can be fetched, and a run that fills the disks loses no train | Held | 363 freed trains |
| Bad packets, IDs that pause or jump, and wrong clocks make no data wrong | Held | `status` named all 11 steps of over 1 s |
| A source's receipts are true | Held | 19,853 of `stored`. The case of find 4 was not forced |
| `--keep spots` drops only blanks | Held | 8,572 frames, with 475 hits. `tuning in doubt` was accepted for 566 |
| A stream gives each saved train to one worker, or counts it | Held, but **broke** at 02b7fcba | 5,369 trains. Find 7 |
| A command that succeeded was applied once and in order, and a refused one never | Held | 8,945 successes, 14 refusals, 41 unknown |
| Changes reach subscribers in order, with no silent gap, and within 500 ms | Held | 67,667 changes. The slowest that no fault excused took 0.13 s |
| Recorded values and `history` are true | Held | 13,713 and 4,086 values |
| All that the first check did not try | Not tried | |

| | Find | Cause | State |
|---|---|---|---|
| 7 | A control node was cut off from the other two just as a run began. A stream got 2 trains of that run, and neither gave nor counted the other 133 | By reading: both sides dealt for a moment, and the one that had not heard of the run took it for deleted | Fixed by 1ccc41a0. Four such cuts among 44 short runs then cost nothing |
| 8 | After all control disks were emptied while storage nodes kept running, later runs were not archived for the minute or more that the check waited. `status` gave no warning. It showed in both passes, and with that fault alone | Exporters took no order until the new log was as long as the old one | Fixed by 8a640913: exporters lower that bound when the catalog is replaced. [Checked there](#the-last-pass-at-8a640913) |

Both causes are also in the code of 0.4.0.

Seven runs with sources finished 36 to 48 s after their last trigger. Six of them met outages of control nodes, as in known issue 2.47, and one a power cut with two lost disks. They were not traced further.
A few fetches during or just after an outage exited with 1, and named what they lacked. Later ones gave every saved train.

## The last pass at 8a640913

A third model that wrote none of the code ran all 18 halls with a new seed, at a load of 20 to over 200: 91 faults, 150 runs and 275,719 complete trains. No saved train or array was lost or wrong.
It also read e4966197 and 8a640913, and found no wrong answer in them.

- **The archive held.** It got all 27 runs. It also got all 17 of three further halls that emptied the control disks, two of them with seeds that had shown find 8.
- **Find 1 recurred.** At 2 kHz and a load of about 200, a cut within the declared loss left 1,472 trains lost and 1,284 partial. The UDP hall at 2 kHz had 128 partial ones. The ledger has them all.
- **The judge of devices objected to one setting, which the manual allows.** Its server was killed, and its disk emptied, within 0.1 s. The answer was `applied`, not `finished`. The server returned with the value before, subscribers got `stale`, and two trains rightly recorded that value.
- **Nine runs finished 40 to 70 s late**, and were not traced. Six were at 2 kHz under that load. Three had sources and met repeated outages of all control nodes.
- **The other promises that the repeat tried held.** Nine fetches during the faults exited with 1, all in halls that delete runs.
- **Not tried:** all that the repeat did not try, and the case that e4966197 fixes, a front-end's restart just as IDs jump back.
