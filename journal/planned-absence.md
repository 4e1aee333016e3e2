# A planned absence, and a spare

**The problem.** Rebooting each of four machines in turn for 18 s left 743 of 892 trains partial, and copied 2.3 GB for 1.0 GB stored. A stop on purpose looked like a crash.

## A front-end's restart: no pause in reading

The first plan was that a front-end stops reading at a block's edge, waits for its verdicts, and leaves the intake running. It was not built, because a count shows that the pause buys nothing.
Let S be the time in which a train is saved, and R the restart.

| | The packet log must hold | The other modules' trains wait for |
|---|---|---|
| Stop reading, wait for the verdicts, restart | S + R, from the last train read | S + R |
| Read on, and restart when the oldest unsaved train is young | S + R, from that train | R |

So the front-end reads on, and the next process reads the log again, as it already did after a crash. Blocks need no edge, and a restart that is called off has nothing to undo.
Only a detector that sends series gains from a pause, since it keeps what is not taken. Its front-end does pause.

**A wrong guess.** It seemed enough to wait for the trains that were in the buffer at the order. Often there are none. In the simulator a front-end then restarted while all builders were paused, in 4 of 5 seeds.
It now also waits for the trains of the next 0.2 s.

## Who starts the node again

| Option | Why not |
|---|---|
| The command calls `down` and `up` over ssh | The hall has no ssh keys, and systemd would not know the new process |
| The node exits with a code, and its supervisor restarts it | systemd ends the whole control group, and with it the intake. Its `RestartSec` adds 1 s |
| **The node calls `exec` on itself** | Chosen. The pid stays, so no supervisor takes part |

Nobody then notices a node that cannot start again. So it first reads its file, and checks that its program is the same.

## Where an absence is kept

In the catalog, it would outlast a stop of the whole hall, and a machine that then failed to boot would be waited for. Each `down` would also need a quorum.
So it is kept in the control nodes' memory, and passed on in their reports. Losing it only brings the repair forward.

The first version cleared it only on the node's own report. A control node that had missed a short return then went on waiting after a real crash, in 3 of 5 seeds. It now also drops an absence that another control node has dropped.

The wait is decided for each range, and not for the hall. A node that died last month and whose share is rebuilt must not end it. With a second node gone, a range that can be rebuilt moves at once, and one that cannot stays for the node that is needed.

With 56 MB on each of four nodes, a stop of 15 s used to end with 69, 69, 69 and 17 MB. It now ends with 56 on each.

## The spare

A spare is no role. It is a client that starts an ordinary front-end when the roster names its host. So redialling, the proof of step and the refusal of a replaced machine are those that existed.
The roster keeps the spare beside the file's host, since files and roster are compared by the latter.

Two things were missing. A link that a front-end had dialled outlived its move. And a replaced front-end that still heard the roster would have taken the spare's host for its own, and been let in under it.

Silence alone is not taken for death: a coordinator can be cut off from a front-end that still reaches the builders. The verdicts must lack the module too.

The simulator has one machine for each node's name. So it runs the decision, the spare and the proof of step, and only the test with real processes has both machines at once.
