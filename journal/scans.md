# Scans with no dead time

At 1 kHz, a scan of short runs used 3% of the beam. One run for the scan did better, but each step waited for its verdicts, and only Bluesky's own database knew the steps.

## Where the steps live

They are in the catalog, as labels are, and reach the files with a fetch or an export. So they survive what the catalog survives, and no node but the control nodes has new work.

| Way | Against it |
|---|---|
| A command to begin each step, and one to end it | Two rounds of the catalog for each step, and no scan while the control nodes are away |
| Steps as labels | An edit carries all labels, and rewrites every fetched file |
| Steps are added afterwards, in batches (chosen) | A program that is killed loses its last second of steps |

A batch names the number of its first step, so it can be repeated. A later fetch renews only the tables, and only if the run has more steps for them. If an outage lowers the run's end, the steps are cut as they are listed, and never in the catalog.

## When a step ends

A step is a span of the hall's time. Its trains are read from the verdicts afterwards, since only those say when a detector with its own IDs was triggered. The client's clock enters only as bounds:
the span begins at the latest time that the hall's clock can show, and the motor is released at the earliest time at which the last train is over.

The first idea was to compute the step's train IDs from the clock, and put them in its event. That holds only for detectors that follow the clock.

Released events have the trains' IDs and how many were complete, and a lost train fails its own step. Neither can be known without waiting, so not waiting is an option, `await_verdicts=False`.

`bench/scan`: 200 steps of 100 trains at 1 kHz, with a motor that needs no time. The machine had 32 threads and a load of 45 to 135.

| Version | Triggers inside steps, of all in the run |
|---|---|
| Waiting for verdicts, at raised priority | 44% |
| By the clock, whose bounds included the time to connect | 83%, and 86% with 100 steps |
| Bounds from the one exchange alone | 88%, with 100 steps |
| The same at raised priority, three runs | 92.0, 92.1 and 92.4% |

| Of a step's dead time, at usual priority | Mean, in ms |
|---|---|
| Bluesky, between two steps. With idle devices and no hall it took 6.4 ms of CPU | 7.7 to 8.7 |
| The phase of the first train, the last one's exposure, and slack for jitter | 1.6 |
| The width of the clock's bounds | 3.5, and then 1.5 |
| Waking late | 1.0 to 1.5 |

## Queued runs

| Way | Against it |
|---|---|
| The coordinator keeps a queue, and starts each run shortly before it is due | New state to survive faults, and a gap whenever the control nodes are away at that moment |
| A queued run is an ordinary one with a later first train (chosen) | Its constants are fixed early, and a run that is stopped alone leaves a gap |

Nodes already knew several open runs, so the data path did not change. What did was each place that took the newest run for the one that is recording: stopping, full disks, lost constants and the console.
A queued run must also not tell the tunings that the IDs have reached its first train.

200 queued runs of 10 trains at 1 kHz left out no trigger, in both of two trials. A start takes longer than such a run, so they were queued behind one of 30 s.
