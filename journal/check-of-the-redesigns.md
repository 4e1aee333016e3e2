# A check of the redesigns

A model that wrote none of the code checked epochs, declared survival, losses beyond parity, owned disks and high rates. It recorded what clients sent and got back while nodes failed, and judged that record against the brief and `docs/promises.md`.
Within what a hall is to survive, no saved train was lost or wrong, and no start, stop, edit, tuning or deletion that succeeded was forgotten.

All halls ran on one overloaded machine, with small frames, so this says nothing of speed. The scripts are not in the repository. Nothing after 9ca29e47 was run.

## Fifteen clients under random faults

Each of 13 halls ran for 70 to 110 s. A power cut dropped each node's unsynced writes.

| Faults | Storage nodes | Commits |
|---|---|---|
| 22 power cuts, with a random mix of current, old and empty control disks, and `f` storage nodes absent, old or empty. Often one more node was cut off just before | 3, 3, 4, 5, 12 | f5dca244, 6a1542b8, f9ca2108, 9ca29e47 |
| Power cuts, one of them during recovery | 3 | f5dca244 |
| A storage node, a control node and another node at once | 3 to 5 | f5dca244, f9ca2108 |
| Two storage nodes and a control node at once | 12 | 6a1542b8 |
| Partitions, also one-way | 5 | 6a1542b8 |
| Any one node; one control node; nearly full disks | 4, 5, 3 | df123734 |

That makes 131 faults and 16,997 commands. Of 9,659 trains, 8,656 were complete. The 862 lost ones were all in power cuts of the whole hall. The 141 partial ones were too, or lacked the module of a front-end that had a fault.

## Scripted cases

Processes were killed here, so unsynced writes survived.

| Case | Result | Last commit |
|---|---|---|
| Of 12 machines, two are lost for good under beam and a third pauses. Then two more are lost | No train lost, in 3 tries. After a restart the hall waits until the four are written off | f9ca2108 |
| One rack of four is lost, with a builder and a control node | No train lost, in 2 tries. The hall also restarts without it | 9ca29e47 |
| Four of 12 disks are lost, and two come back | The run finishes. `run show`, `run list`, `verify` and `fetch` name the loss. Then every train is back. 3 tries | f9ca2108 |
| Each of five owned disks is lost in turn, twice with all of `data_dir` | Every saved train and edit is kept | f5dca244 |
| 0.4.0 is killed in mid-run and upgraded: with shared disks and three more crashes, or with 12 nodes and empty control disks | Everything is kept, and then survives the loss of a disk, or of two nodes. 5 tries | 9ca29e47 |
| Three nodes grow to six, two are drained, and the control disks go back to before that | Everything is kept | f5dca244 |
| Nodes are written off during a run and after an outage, and return | Every train that was shown as saved reads back | 6a1542b8 |
| At 2 kHz: a builder dies, a storage disk is emptied, all storage stalls for 3 s, all control nodes are down for 15 s or lose their disks | 93,267 of 93,267 trains complete | f9ca2108 |
| At 2 kHz, a front-end is dead for 5 s | Only its module is missing | f9ca2108 |

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| Each train has one verdict, which does not change | Held, with the stated exception below | 24,487 verdicts read |
| A saved train survives what is declared, and reads back bit for bit | Held | 3.0 billion pixels, and the cases |
| Files are in order | Held | 8,196 files |
| One fault of a builder, storage node or control node costs no train, also at 2 kHz | Held | No such fault in either table cost one |
| A change that succeeded is not forgotten, and no run number is used twice | Held | 267 starts, 149 stops, 1,253 edits, 501 tunings, 189 deletions |
| Exit codes tell the truth | **Broke** for `run wait` | Finds 2 and 5 |
| `fetch` gives every saved train, or says what it lacks | Held | 772 fetches |
| Each train is measured with its tuning, and stored with its devices' values or "unknown" | Held | 9,524 trains |
| A device command that succeeded was applied once. Changes arrive in order, within 500 ms | Held | 2,320 commands, 269,639 changes |
| A loss beyond the promise ends cleanly | Held | The case above |
| A hall of 0.4.0 opens whole | Held, with one more upgrade step | Find 6 |
| Overload, 7.2 GB/s and incast, repair's speed, clocks, UDP, streams, security, releases before 0.4.0 | Not tried | |
| The archive | Only by `test_unconfirmed_freeing.py` | |

The exception is a power cut that takes the control disks. The last one or two trains were then often decided again, with the same outcome. Until then they were missing from the ledger and the counts, and they could lose their device values.
Commands that were following the run exited with 1.

## Finds

| | Find | How | State at 9ca29e47 |
|---|---|---|---|
| 1 | A node that had promised an epoch could confirm a change which that epoch dropped | Reading | Fixed |
| 2 | `run wait` succeeded though no storage node had copied the run's end. After the control disks were lost, its "30 trains, 0 lost" became 317 with 272 lost | Copies made unwritable | Fixed if it has to wait. **Open** if the run has already finished (`test_known_unconfirmed_end.py`) |
| 3 | `constants import` did not wait for copies | Reading | Fixed |
| 4 | With more than `f` old folders, a late node's copy of the catalog was overwritten. `salvage` then gave 0 trains of a forgotten run, where it had given 11 | Two of three folders from a backup | Fixed: 11 again |
| 5 | `reload` succeeds with no copy. A repeated `run delete` says "has been deleted" of a deletion that can still be forgotten | As 2 | Open. The roster comes back from the file |
| 6 | A hall of 0.4.0 with two drained nodes switched off waits for them at its first start | Upgrade | Needs an upgrade step |
| 7 | With two of 12 nodes dead, repair began only after `patience_s` | The first case | Already fixed by ca23f607 |
| 8 | At 2 kHz, a run's last verdicts came 20 to 40 s after the hall was back, in 2 of 9 crashes. 0.4.0 did so in 1 of 3 | Crashes of the whole hall | [A cause is fixed](bugs/salvage/salvage-limits.md) |

Three suspicions were wrong. A change of etcd's leader needs no new epoch, so it costs nothing while more than `f` nodes are dead. A start that reaches running storage nodes only through their peers is still copied. And old control disks do not bring back an old roster's quorum.

## The tests that the redesigns changed

Most replacements are as strict or stricter. Three losses were made good: a test of freeing with unwritable copies, an expected failure of repair's speed that was deleted while it still failed, and a check of constants that was eased after a seed failed.

These remain weaker than in 0.4.0:

- The simulator ends a story once an operator writes late nodes off, and expects only one node's protection after any write-off. A folder that was written off may gain pieces.
- It accepts any train with all its frames in a run that keeps hits. One script checks that a healthy hall keeps only those.
- Its limping halls of 18 nodes declare one loss, so the new default of two is not tested with a limping node.
- No system test shows that a node with a blank disk is no witness once an epoch has begun.
- `run stop` took under 2 s while every fsync was sick. It now takes effect as soon, but answers after 4 s, with exit code 4.
