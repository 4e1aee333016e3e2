# A finished run was doubted

**How it showed.** A hall with three of its six storage nodes on one machine restarted, and lost that machine 0.12 s after `up` returned. `run wait` on an old run exited with 4.

**Cause.** A change needs `f + 1` copies, which was four. The survivors of such a hall can confirm nothing, so all rests on what the control nodes remember.
They went only by the present reports of nodes that were up, and those come every 0.2 s. Reading the path for its kin found five ways.

| Way | Now |
|---|---|
| A promise overwrote the report of the old copy, and the nodes died before they reported a new one | A control node keeps each node's last copy of each epoch. The first copy of an epoch is reported at once |
| The nodes died within 0.2 s of a successful wait, which had gone by their replies | They report to all control nodes before they reply, and a dead node's last report counts |
| A control node that heard no storage node refused first, and the client then ignored the others' answers | Any answer to any of its requests counts |
| Disks took over 6 s for the copy | `run wait` gives nodes that are up and trying 60 s |
| The control nodes were away for over 4 s just as the run finished | It rides that out like any other outage |

The first two failed in 5 of 5 seeds each of `CopiedEnds` before, and pass in 100 now. The others have unit tests, `CopyWaits`.

A dead node's copy may count, since an epoch that lacks the change would need all `f + 1` nodes to be absent, empty or old.

**Not chosen.** Confirming by machines instead of by a count would let the survivors confirm new changes. But promises are counted by nodes, and `f` old folders on several machines could then hide a change.

## A wait that gave up on an overloaded disk

With etcd on a disk that storage overloaded, `run wait` gave up on the control nodes in 3 of 6 trials, where 0.4.0 kept waiting. Their logs were not kept.

The first guess was that each stall of etcd discards the call for an epoch. It does not, and a change for that was dropped.
But a stall of 1.5 s ends the epoch, and the next needs promises, which wait for the write before them. These are a simulated client's longest times without contact, in seconds, with the log working for 3 s between stalls:

| A write takes | Stalls of 2 s | 5 s | 20 s |
|---|---|---|---|
| 2 s | 6 | 6 | 21 |
| 20 s | 41 | 36 | 65 |

`run wait` counted that time towards its 60 s of outage. It now waits on while a control node has a quorum, as it does for storage nodes that must seal files. This was not tried on a real overloaded disk.

Other commands are still refused meanwhile. Resuming the epoch when all control nodes have run throughout would end that. It was not built, since the beginning of an epoch is also what puts open trains in doubt.
