# The check before 0.4.0

Models ran all of this on one machine of 32 cores, which builds and other halls shared. Nothing ran on separate machines, under systemd or with real hardware.

| Check | Commit | Result |
|---|---|---|
| An hour in the scale model at 85% | 7bdfc3c | No train lost. One run of 48 did not finish in time. See below |
| Six upgrades of running 0.3.1 halls, with an archive, freed runs, several disks and credentials | 7bdfc3c | No dataset, ledger, setting or history differed |
| Each of the 11 fuzzers for 20 minutes | 2bb1dc0 | No find |
| The test files that use measured frames | After 2bb1dc0 | 57 of 57 pass |
| The `small-udp` profile's builder, storage, control, disk and front-end faults | After 2bb1dc0 | 97 pass. Ten front-end tests fail because no train, or fewer than they demand, lacks its module: seven rely on `detector.glitches`, and three on a front-end losing trains that the UDP intake keeps |
| 13 tests of the `hall` profile, with the paused builder and the one that dies with 20 trains | 36141da | 12 pass. An old disk refilled at 196 MB/s, against a limit of 200, at a load of 32 |
| Device faults among 12,000 devices | 4918715 | 2 of 2 pass |
| One more upgrade of a running 0.3.1 hall | 11c4781 | Nothing differed |
| The 157 scripts that showed the bugs of 0.3.1 | b50b4f6 | 156 pass. One could not bring about its trigger, a stop that leaves pieces beyond the run's end |

## Clients' records against the promises

Two models that had written none of the code recorded what clients sent and got while nodes were killed, paused, cut off and restarted.

| Commit | Trains | Device commands | Faults | Broke |
|---|---|---|---|---|
| 76e1501 | About 16,000 | About 14,800 | About 440 | Trigger times and device values [between two pauses](bugs/train-ids/verdicts-before-a-pauses-end.md), which is fixed. A run's state went back from `draining` |
| 9354b7e | 9,798 | 12,541 | 324 | The same times after a gap in the IDs and a pause, in a control outage. A `run stop` during the false `draining` was ignored. Both are open, and no fix was tried |

Neither lost a saved train or found a wrong pixel. Not traced: trigger times up to 70 ms off, two device values up to 21 ms old, one reason of "overload" after the whole hall was killed, and one refused edit.
They did not try overload, clock steps, security or full scale.

## Seeds

No seed from 1 to 100,000 failed at 7bdfc3c, and none from there to 220,000 at 36141da. There was no time for the rest of the million.

With `--machines`, 64 of seeds 1 to 100,000 fail at cb2b4cf. None removes a saved byte or gives a wrong pixel.

| Failure | Seeds | What is known |
|---|---|---|
| A saved train would not survive a machine (57) | 1328, 2055, 2629, 3994, 7142, 8300, 9247, 11548, 12693, 14253, 15188, 19646, 20515, 21307, 24119, 24419, 25189, 26328, 29518, 29606, 34865, 36353, 38410, 38762, 39085, 39516, 40714, 43333, 43550, 44195, 45481, 46096, 48548, 49454, 49611, 51088, 52280, 57855, 60671, 64671, 64817, 65738, 67525, 68152, 70436, 72268, 72855, 73573, 76089, 77984, 80812, 83738, 86458, 87546, 92470, 92560, 95841 | Of the first 45, all have full disks but 40714, in which a machine is down. [Such trains are saved on one machine](exposed-trains.md) |
| One lasting fault keeps a run from finishing (5) | 425, 20146, 24597, 81890, 88944 | In 425 a node and then the other machine are down, and one node cannot keep a dark run's constants. The others were not traced |
| `trace` blames storage for missing modules (2) | 16923, 71340 | Not traced. Many faults overlap in each |

## The run that did not finish

Its storage-0 was killed 10 s before its last trigger, for 19 s, and storage-2's disk was slowed for the 19 s from 6 s after that. The `hall` profile was running beside it.
The benchmark deletes such a run and keeps no logs, so the cause is not known. Its record fits [slow repair beside a run](yielding.md).

In the same benchmark before 0.3.1, three runs had lost or partial trains while other programs used up the memory, and one `fetch` found [no readable copy](bugs/catalog/out-of-reach.md).
