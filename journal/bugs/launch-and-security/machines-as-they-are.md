# Runs that were said to survive a machine, and did not

Models that had not written the code found these on real processes at 0.3.1. The simulator had shown the last row before ([absence](../../absence.md)).

| How it showed | Cause | Fix |
|---|---|---|
| A machine with two nodes was added during a run, or a node was moved beside others. `verify` promised any machine, and one machine's loss destroyed up to all trains | A run noted the machines at its start. A node that the note lacked counted as a machine of its own | `present_rule` looks the machines up each time. A placement records those that it was laid out for, and is made anew when they no longer fit |
| A rebooted machine deleted its intact copies, and the loss of the only other one then destroyed the run | Any two nodes' promises were enough, also on one machine | A node keeps its copies while they add to what the range survives |
| A run with redundancy used constants with one copy, or with two on one machine | They were placed and verified by their dark run's rule | They follow the strictest of the hall and the runs that use them, and a start waits for the second copy |
| A slow machine was left out, and trains were called saved on the other | The table, the builders, the placer and adoption each asked only for two nodes | They ask `can_stand_for` or `spans_machines` |

Tests: `tests/system/test_survival.py` and `tests/sim/machines_test.cpp`. The simulator's checker now goes by the hosts and not by the run's note, and covers ledgers and constants.

## What did not work

- Looking the machines up in each storage node as it works out its share would let two nodes disagree during a reload. So the placement carries them.
- A builder cannot tell a slow machine from one whose disks hang, and waiting for the latter would lose trains that 0.3.1 saved. It goes by whether the coordinator's table still has that machine.
- The slow machine's script first failed with the fix in place. With far more memory than a second of beam, one batch of writes grew until it took over 3 s, and the node counted as stalled. Such a machine is still left out, and `status` warns of the trains.

## Cost

With two machines, a slow one now slows the run, and can cost trains. A hall that gains its second machine copies parity of all its earlier runs there. `Placement` and `Place` have one more field.

## Open

A train whose builder is gone is still called saved on nodes alone if the other machines take nothing for `patience_s`, as when another program has filled their disks.
The other choices are to call a readable train lost, or to leave the run open. Salvage now gets 3 s more after each piece that it adds. A whole `patience_s` more kept a run on full disks from ending, in 1 of 400 seeds.
