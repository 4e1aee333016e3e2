# The roster is in the catalog

This replaces the first choice of [membership.md](membership.md), where each process read the nodes from its own file. That page said that
nothing safe depends on agreement about the list. By 0.4.0 two things did: how many storage nodes prove a loss, and which nodes fail together.
The known issues showed it. A client with an old file called trains unreadable, drained nodes counted as absent, and two drains at once could leave too few nodes.

## Who may change it

| Option | For | Against |
|---|---|---|
| `reload` proposes the client's file | No copying | An operator's key could point nodes at any host. A hall that is changed while it is down, as under systemd, would dial old addresses until somebody ran a command |
| The coordinator proposes its own file | Simple | One control node that restarts with an old file undoes a change |
| **The roster follows the file that most control nodes have read** | One rule for a reload and for a cold start. No key can move a node | The file must be copied to the control nodes, as before |

Only the last was built: the faults of the others are plain without a trial. "Most" is over half of the control nodes that are heard, and over half of the smaller
of the old and new counts. The larger would not do: going from one control node to three, the new two cannot join before the change.

The stored roster can be stale at a cold start, and a node that adopted it would hang up on the very control nodes that are about to correct it.
So control nodes tell the roster only while most of their files agree with it. It travels as a message of its own, because device servers and Python programs have no catalog.

Two things still come from a process's own file at a reload: the control nodes' addresses, and its own. A control node that has moved must be found while there is no quorum to say so.

## Drains

A drain is `SetDuty` at the roster's next revision. The client checks against the roster that it read, and checks again if another command took that revision.
That deleted the second look and the withdrawal by which two drains used to sort themselves out, and which a killed client never made.

The node itself proposes `drained`, at the revision that it knows. The coordinator could have gone by its reports, but a report from before a cancelled drain would then finish the next one.

The mark in the node's folder stays, as a cache. A control node must know before it starts etcd that it is not to join. And a drained node with no mark is a replacement, which returns to service with no command.

## Which folder was drained

Once `simulate --machines` drained and replaced nodes amid faults, a replacement could stay out of service. A control node that lagged told it
"draining", so it made a mark. When it then heard "drained", it looked just like the node that it had replaced.

A mark now holds a random number, and `drained` names that number in the roster. A node with another one is a replacement. The options were weighed by reasoning:

| Option | Verdict |
|---|---|
| Make the mark only once a majority has told of the drain | A majority can lag too, and the node has to be right for good |
| An empty node never drains | A node that holds nothing must be drainable, and stay out after a restart |
| Name the folder | Chosen. It costs 8 bytes for each member, and does not depend on the order of news |

A mark that a full disk left empty counts as the drained one, since a drained node that returns by itself takes data that is about to be unplugged.
`Draining.AnEmptyReplacementServesThoughItFirstHearsOfTheDrain` has the race.

## What went wrong

Clients now adopt the roster through the nodes' code, which logs the new counts. That line landed in the middle of `ledger --follow --json`.

## The rest of the configuration

It did not follow into the catalog. A console or exporter is instead handed the text that its node last read, so a half-edited file cannot stop it from restarting.

Just after a restart that moved a node, `verify` judged by the stored roster, a moment before it was corrected, and claimed a machine that the run did not survive.
It and `status` now wait for a roster that the control nodes call current.
