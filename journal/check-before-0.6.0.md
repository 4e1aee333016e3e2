# The check before 0.6.0

Three models that had not written the code tested 588b6861 for 30 to 45 minutes each, mostly at a load of 50 to 400 on 32 cores. They found 16 bugs, nine of the worst group. Six more then tried to break the fixes.
What they found is in [`bugs`](bugs) or in the [known issues](../docs/known-issues.md).

Nineteen soaks, five of them at 2 kHz, made 85,000 commands and 830,000 trains through 347 faults. No saved train was lost, no pixel was wrong, no verdict changed and no run number was used again. The checker noticed all 21 falsifications.
At 2 kHz, watches were up to 0.9 s late, which was not told apart from the machine's load. The finds came from reading the code, and from faults that nobody had tried: flipped bits, and drives or folders that hang.

## What the fixes broke

| Fix | Regression | Outcome |
|---|---|---|
| `reset` forgets readings | A declared first value was stored as known | Mended. 1.41 stays |
| A given-up train goes to no other builder | A lone train was lost although a sound builder could have stored it | Mended |
| Constants in sealed memory | Builders that loaded them at once kept up to 20 copies | Mended |
| `PVAL` is read before a write | With an older EPICS base, the first write came 1.5 s late | Mended |
| An old run takes the keys stated since | A stated orientation was mirrored, and a synthetic run took a real detector's gain | Mended |
| Missed triggers in jitter | Sound frames under 6 ms apart are kept apart: 25 of 120 trains on a busy machine | Stays as 2.125, since the old code mixed triggers there. Two mends failed |
| Unheld dark runs of 0.4.0 count no photons | Such a `photons` run stores no counts, also with the synthetic AGIPD | Stays as 1.42 and 3.85 |

Nobody tried to break those mends in turn, but the last record below was made with them.

## Tests that changed

Each was checked by a model that had not changed it.

| Test | Change |
|---|---|
| The simulator's lasting faults | One is mended at once if the floor needs its node, as a crash was. Seeds 510759, 530172 and 590448 pass only for that reason. It first also excused a storage node that hears no control node, which was put back |
| The simulator's operator | A lost drive counts as gone even if it was empty. That was all of seed 544412 |
| `test_a_released_hall_gains_labels…` | `verify` may first name one missing spare copy, and must then pass. That is slightly looser |
| The devices' `open_run` | It runs the same validator as a program of its own |
| The emulator's test | Two trains in place of one |
| The waits of 4e995172 | Five are as strict as before. The EPICS one no longer sees doubts of under 3 s, and that of jumping IDs no longer stops a run just as the control nodes wake |

## The record against the promises, on the last source

Two further models recorded ddd767c6, after which `src` did not change, at a load of 35 to 125.

| Rate | Soaks | Faults | Commands | Trains | Pixels compared |
|---|---|---|---|---|---|
| 10 Hz | 12 | 186 | 37,877 | 10,661 | 4.0 billion |
| 2 kHz | 6 | 67 | 19,658 | 799,172 | 5.7 billion |

| Promises | |
|---|---|
| Held | 1, 2, 3, 6 and 7, commands and their order, confirmed changes, run numbers, locks, settings, tunings, streams, fetch and export. Trains were lost only in power cuts of the whole hall, and where the detector skipped IDs |
| Not settled | The 500 ms of subscribers: at 2 kHz and a load of 100, four changes took up to 0.77 s, timed inside the busy harness |
| Not tried | Overload, clocks, EPICS, the console, security, upgrades, and most of this release's last fixes |

The checker noticed all its falsifications at 10 Hz. At 2 kHz it noticed the first 7, and could not make the other 14.

## Earlier cases and new seeds, on the last source

Of 243 scripts that showed bugs of 0.3.1 and 0.4.0, 219 pass as they are, and 14 once the keys that are now required are stated. Their controls were not run.
Two fail: that of known issue 3.50, and [one of overloaded disks](bugs/builders/overloaded-disks-now-and-then.md). Eight reach no verdict: three need other software, one never meets its starting state, and in four the hall refuses a step or calls it unsafe.

Seeds from 1,000,000 were played, about a third each of any story, `--machines` and `--triggers`. Of 47,500, none lost a saved train or mixed triggers, and four failed.
1009525 is known issue 2.128, and `--machines` 1014431 is in 3.45. Both fail on 588b6861 too. `--triggers` 1002125 and 1004053 keep sound frames apart with a trusted counter, like 2.111 and 2.125. Both pass on 588b6861, with a story that may differ.

## Promises of 0.4.0 that are weaker

Known issues 2.98, 2.122, 3.77 and 3.78 are such promises. Two more have no number: no bound is stated for a trigger time, where 0.4.0 had 10 ms, and a front-end's slow link also costs its module in trains that the builders have no time to wait for.
A stop's bound of 0.1 s on a stalled disk is back in the manual, and `reload` compares all shared keys.

## Leads

- With one control node's link capped just after a pause, five trains once had two devices' values as unknown.
- With `disks` on bindfs, a dark run of 1.2 s took 21 s with no fault. Two FUSE mounts were once taken for one file, probably as their inodes were equal.
- After rot in a running control node's TLS and etcd files, another with an old disk once did not rejoin for 45 s.
- By reading, damage in a range that is still open is not repaired until the range is placed.
- By reading, one `rely_on` ends the watch for hangs on all of a C++ driver's properties.
- After IDs jumped back, the bridge was silent for 2 to 3 s, and one or two trains between runs were timed 0.3 s early.
- Adding an attribute to a freed run's archived file, or cutting off its last 100 bytes, costs `fetch` that file's trains.
- 0.5.0 aborts with no message on an upgraded hall. The hall recovers.
- With builders' links on which a train needs 3 s, one or two trains in 14 were lost at 1 Hz although the buffer was longer. It may be 3.16.
