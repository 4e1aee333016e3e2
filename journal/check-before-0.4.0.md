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

## The run that did not finish

Its storage-0 was killed 10 s before its last trigger, for 19 s, and storage-2's disk was slowed for the 19 s from 6 s after that. The `hall` profile was running beside it.
The benchmark deletes such a run and keeps no logs, so the cause is not known. Its record fits [slow repair beside a run](yielding.md).

In the same benchmark before 0.3.1, three runs had lost or partial trains while other programs used up the memory, and one `fetch` found [no readable copy](out-of-reach.md).
