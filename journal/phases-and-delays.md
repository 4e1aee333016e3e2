# Keeping where the time goes, and naming what holds trains up

## The problem

A hall was slowed 10 to 20 times in three ways, and `status`, the summary and the console named none rightly. With one front-end's link at 15 Mbit/s, half of the trains took 1 to 6.7 s and nothing warned.
With too few cores, `status` blamed "a slow disk" on tmpfs. The tables of the speed work came from `trace`, one call for each train, and from scripts on each machine.

## Where the figures live

| Option | For | Against |
|---|---|---|
| Times in each ledger row | Exact percentiles | 30 to 60 bytes a row for ever, and `run show` would read the whole ledger |
| Histograms in the builders' reports, added up by the coordinator | Nothing for each train | They die with a builder or a coordinator, count both attempts of a race, and arrive after `run wait` has returned |
| **Times beside the verdict in `Decide`, summed by the catalog** | Each train counts once, all nodes agree, and the figures are final with the last verdict | Every node does seven map updates for each verdict |

Only the third was built. The ledger gains nothing. An open run holds under 5 kB after 100,000 trains, with 16 bins for each doubling, and a finished one under 400 bytes (`phase_sums_test.cpp`).
The first draft had dense bins, which would have put 25 kB into each snapshot.

The builder sends durations, and one reading of its clock. The total is the ledger's, so a wrong clock can only move time between `offer` and `verdict`.
The time that etcd takes cannot be in the entry that it delays. So `commit` is that of the control node's previous entry, and is kept apart from the sum.

## What is late

A fixed limit fails: a healthy train takes 0.1 s in a small hall and 4 s in the full one. The run's own quickest trains fail as a measure too, since a fault may be there from the start.
So the measure is the time that builders need to take a train in while several front-ends have bytes for them. They measure that already, and one slow front-end does not lengthen it.
It is capped at the period times the number of builders, because a hall with more cannot keep up.

The price: if all links turn slower and the hall still keeps up, nothing warns. The figures show it.

Builders also report their two oldest open trains. Otherwise the slower the trouble, the later it would be seen.

## Finding the cause

A slow phase fills those before it, so the last slow one counts. Then causes with a sign of their own come first: pauses, silence, CPU, disk. A link has no sign, and is what is left.

| Wrong guess | What showed it | Now |
|---|---|---|
| The gap between the awake clock and the steady one shows pauses | It ignores all under 100 ms, so a node that runs for 1 ms in each 100 has none | How late each timer rings, less what the loop computed or waited for a core |
| The last node to acknowledge is the slow one | Its pieces are parked, and the node that stands in is last | The builders' waits for each node |
| If all storage nodes are waited for, their links are slow | In the simulator, builders whose own ports were full got storage blamed | Those waits leave out the builder's own link. If they are short, the builders are named |
| The cause can be read afresh each half second | After a shortage of CPU had ended, its backlog was blamed on storage's links, in 5 of 5 seeds | For as long as its trains can be under way, only a cause with a sign replaces the last |
| A builder's last measure will do for a new run | After a run on fast links, the first trains on slow ones were called late | Open trains' reports renew it |
| A delay belongs to the time and the run in which it is found | A builder's pause from 2 to 5 s was noted from 5 to 8 s, with no slow train, and pauses leaked into the next run | It is dated by its signs, takes its figures from the last minute, and enters only runs that it overlaps |
| A silent storage node keeps the cause that it had | One that pauses is silent whenever it is late, so it stayed "a slow link" for good | Its last report counts if that tells of pauses |

The console had a guess of its own, from how full the buffers were. It said "the links" whatever the cause, and is gone.

## Measured

All is from -O1 builds on a crowded machine.

| `perf`'s samples in the functions that keep the figures, one run of 6 s each | Share of the hall's |
|---|---|
| One module of one 32 x 64 frame at 2 kHz, where a train costs least | 1.0%, with the catalog's older sums, which share a name |
| Four modules of 352 x 64 x 64 at 10 Hz | 0.15%, without the catalog's sums |

That leaves out the 60 bytes that each verdict's command gains in etcd and on the wire.

| Trouble, on real processes | Seconds until `run show` and the console had named it |
|---|---|
| A front-end's link at a third of its need | 3.0 |
| All storage links likewise | 3.3 |
| One disk likewise | 1.9 |
| A builder; a front-end that pauses for 0.4 s in every 0.6 | 3.2; 3.1 |
| Front-ends and builders short of CPU | 3.7 |

Those are from one run of `test_delays.py`. At first the console took the finding from the coordinator's status, and needed 2.0 to 5.5 s: it waits a second for the slow nodes' statuses. It now takes it from the catalog.

A shortage of CPU then took 3.4 to 5.0 s in twelve runs, and 5.5 s in CI, since its backlog had first to make trains late. But like a pause it has a sign of its own. A node whose thread waits for a core for three quarters of the time is now named for that alone, and twelve runs took 1.7 to 1.9 s. A second reader saw that one busy second then gave a warning, so it must last for two readings, which takes a second longer.

A node that gets no CPU cannot say so. At 0.2% of a core, builders ran once in about 7 s: they were named as silent after 3.0 s, and as short of CPU after 8.0.
The test gives each node 0.7%.

A hall of real processes recorded for five minutes with no warning, although one train took 1.5 s. The simulated hall records for ten minutes with no warning. It does so too for 10 s with trains that need 1 s to enter a builder.

