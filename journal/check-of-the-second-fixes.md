# A check of the fixes after 0.5.0

Three models that had not written the code tested e4e29838 for 35 to 45 minutes each, at a load of up to 400 on 32 cores. They found 23 bugs, six of the worst group. Further models then tried to break each fix.
What they found is in [`bugs`](bugs) or in the [known issues](../docs/known-issues.md).

## The record against the promises

Twenty-three soaks at 10 to 2,000 Hz made 11,625 commands and 394,959 verdicts through 304 faults, and 1.44 million fragments were compared pixel by pixel. Their checker noticed all 15 falsifications. Disks were destroyed as soon as `status` claimed that their loss was survived.

| Promises | |
|---|---|
| Broke | `status` advised to empty folders that had last copies. After `recover`, an outage of the control nodes cost trains. Runs began on constants that were gone. A trusted counter mixed triggers. Two EPICS commands finished untruly, and `reset` undid an `off` |
| Held | Verdicts, file order, pixels, run numbers, claims of survival for nodes, machines and racks, several disks, drains, full disks, overload without damage, clock steps, freeing, followed fetches, interlocks, sources and streams |
| Not tried | Times and throughput, hung or read-only disks, bit rot, NFS, systemd |

Nine random soaks of the operator's tools, about 480 steps with upgrades from 0.4.0 and 0.5.0, gave no wrong data. The check has not been repeated on the fixes that it led to.

## What the fixes broke

| Fix | Regression | Outcome |
|---|---|---|
| Packets only from the port's subnet | A routed detector lost every frame | Mended, at the cost of most of that guard |
| `down` by the file's path | It stopped a second hall | Mended |
| Negative gains refused | A detector whose signal falls with light could not import | Undone |
| A silent front-end's wait counted from the trigger | Short pauses cost a module | Undone |
| A measured pace for trusted counters | One hold-up at 1 Hz cost three trains. A loosened check of the simulator hid others | Mended, and the check is back. 2.111 stays |
| A setting's copy on one control node | It was lost if that node was silent for 0.5 s | Mended |
| The console notices its own pause | It never slept | Mended |

## Seeds

78,000 new seeds with shared machines and 60,000 with triggers ran on several builds along the way, none on the last. Each failure is fixed, is known issue 2.98, 2.108, 2.111 or 3.69, or was an error of the simulator. None stored a frame as good under another trigger.

On f71ddb8f, `--machines` seeds 500000 to 599999 lost no saved train and gave no wrong answer. In four a run did not finish: 510759, 530172 and 590448 (2.118; the first two have a failing disk, and fail on e4e29838 too), and 544412 (2.119; it has another story there). None has been traced.
Of `--triggers` seeds 800000 to 809999, 805908 kept a sound module's frames apart.

## Leads

- With the real EPICS motor record and a made-up controller, 7 to 10 of about 2,000 paused moves never ended. Whether the record or that controller is at fault is not known.
- `image/gain` of an AGIPD's `offset` run of 0.4.0 differs when today's code fetches it. Which is right was not traced.
- A drain puts all leftover frames of a freed range on one node.
- With several nodes failing at once, a stream and the files sometimes disagreed on whether a device value was known.
- Two tests in `test_declared_survival.py` no longer show that constants are raised, since their spare copies already meet the new aim.
- Wrong IDs in all modules for a few trains, a jump back while the coordinator pauses, and most leads about clients in 0.4.0 have not been run again.
