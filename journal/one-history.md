# One history, in epochs

This replaces the merging, reopening, rival logs and skipped run numbers of [catalog-witnesses.md](catalog-witnesses.md) and [absence.md](absence.md).

## The problem

Release 0.4.0 served a catalog on the word of any two storage nodes, and confirmed a change when most of the *working* nodes had it, which could be none. So the nodes that were read need not include any that had been written.
An old catalog was then served, and wrote things that cannot be taken back. A merge had to undo those, with a rule for each field of a run. It still dropped runs and left saved trains lost, and each new field needed a new rule.

The invariant was written first (`tests/sim/confirmed.h`): every catalog that is served has each change that a client was told is safe, and each order on which a node has removed data.

| On the logic of 0.4.0, with `--outages` | Seeds that break it |
|---|---|
| The stories as they were | 0 of 1,500 |
| With a deletion made while storage is cut off from the control nodes | 1 of 1,000 |
| With a change that at most one storage node hears, and then a power cut that takes the control disks | 6 of 1,000 |

The first row is why the bug lived so long. The stories lost disks, and they cut links, but no user changed anything during a cut. Stories with two or more nodes away were excused in all three rows.

## The design

`control/log/catalog_check.h` has the rules. They are those of Paxos, with whole copies of the catalog for values, the storage nodes for acceptors, and etcd only for ordering commands within an epoch.
The chosen options are in bold. The others were not built unless their row says so, and have no numbers.

| Question | Options | Why |
|---|---|---|
| Who names an epoch | Each control node; **a command in the log** | Three nodes that read one log would outbid each other. A node acts only on a call that it has read after catching up, since a log that has gone back may end just after an old call |
| Where a promise is kept | A file of its own; **a field of the copy** | No new call through three layers of disks, and `home_backup` carries it. It costs one more snapshot for each epoch |
| How a node learns that an order is confirmed | From the other storage nodes; **from the control nodes' beat** | No new traffic. Deleting and freeing begin up to 0.4 s later |
| Two logs at once | The larger side wins, as in 0.4.0; **the one that storage follows goes on** | Promises make either safe. The second needs no counting, and only has to keep the two from taking turns for ever |
| A copy on a full disk | Let deletions pass without it, as in 0.4.0; **hold room back in a file** | The first is how freed trains came to be called lost |
| Placement numbers that a dropped change had used | Discard every pass that spans an epoch; **name the epoch in holds and keep requests** | A pass beside the beam can take minutes to end |
| `run wait` on a run that has already finished | Only read it; confirm the whole catalog; **confirm the change at which it finished** | The first called an end safe that could be forgotten. With the second, no old run could be waited for while storage nodes are down |
| A storage node that has the catalog only from its peers | Acknowledge at once; refuse pieces; **write a snapshot first** | In a script, the first forgot a run of 10 saved trains. The second loses trains while the control nodes are down. A copy is safe from any source, since promises fence it by its epoch |
| A storage node that has no catalog yet | Store by its folders' labels; **wait for a peer's** | It may have been written off. A builder that sends it pieces has a catalog, and offers are collected for only 0.1 s |
| Run numbers that only written-off nodes know | Use them again; reserve numbers ahead on all nodes; **skip 1,000, if the hall was waiting and those nodes can have recorded alone** | The first was built, and gave two runs one name. Reserving is exact, but stops a hall with one dead node once the reserve is spent |
| An added node with an empty folder | Call it lost once the roster has it; **once it has reported** | With the first, a node that had never run took the place of the one that may be down |
| Verdicts | Confirm each before it is shown; **decide them again from their pieces** | No cost for a train. It was already so |

An epoch's number is one more than the latest known, but no less than the hall's clock. Within the bound the clock plays no part. Beyond it, two epochs can begin without knowing of each other, and small counters would let the one with more restarts behind it win:
a node that an operator had written off could then replace all that the hall had recorded since. With the clock, the history that users have been seeing stays.

That is the rule which deleted saved trains in 0.2.0. It no longer can: nothing is deleted on absence, a folder that was written off is never written, and `salvage` reads it.

## How it was checked

The invariant held in seeds 201 to 14,200 of `--outages`. One of them, 10478, failed another check: a node's note of a loss took 90 ms to commit, and meanwhile its next pass got the piece from a written-off node that had returned. A pass now waits for its range's note.
The script for that also showed, in 1 seed of 5, every range placed for 45 s on the returning nodes, which had reported before they read the catalog. Placement now goes by the roster.
With real etcd, all 162 cases of `TRAINLINE_ALL_MIXES=1` passed: each mix of current, old and empty control disks, with a cut or a pause at each of three steps.

## What it costs

A hall of 2 modules, 2 builders, 4 storage nodes and 3 control nodes, on one machine that was busy with other work, built with `-O1`. The builds before and after ran in turn, three times each. Each figure is one round's median, in ms.

| | Before | With epochs |
|---|---|---|
| `run start` | 74, 95, 77 | 69, 75, 71 |
| From a trigger to its verdict | 8, 8, 8 | 8, 9, 8 |
| From `run delete` until the files are gone (one try a round) | 92, 135, 73 | 475, 367, 506 |
| From the waking of all control nodes to a confirmed change | 404, 385, 366 | 598, 588, 592 |

## What went wrong on the way

- A node whose folder had been empty when it started kept its promise only in memory, because it went by the label that it had read then. No random seed showed that, as the simulator has one log. A script that restarts nodes after a promise did.
- A node held a request for a copy back while it was fenced, and answered it once it had written the *new* epoch, which lacked the change. A model found that by reading.
- Counting nodes was not enough. With a floor of one machine, a train can be saved on fewer than `f + 1` nodes, and a seed with `--machines` forgot such a run. The missing nodes must now also lie within the floor.
- A late node at first overwrote its copy, since what it dropped was unconfirmed. With too many old folders that is untrue, and `salvage` then lacked the settings of a run whose parity the node still had. The copy is now set aside.
- A script that cut two storage nodes off from the control nodes found the change confirmed all the same. They had got it from their peers. That is harmless.
- The stored hall with a run open from a power cut was made with its clocks five years back. At its first start the front-ends took the run up again, and saved a train before the coordinator had ended it. The run could then not end before that train, and had 1.6 billion triggers to call lost.
  Tests that restart within seconds had never shown it. The entry that begins an epoch now ends such a run.

## What is worse than before

- A hall whose control nodes restart waits if more than `f` storage nodes are away. A hall of two needs both. So does a hall whose nodes have died one by one, until they are written off.
- With more than `f` folders old or written off, runs and trains that 0.4.0 would mostly have merged back are only reached by `salvage`.

## etcd

The review also proposed that no etcd disk should ever vote after a stop, which would remove the sole survivor and its generations. That needs the records of who drives which device to move into the copies first. Forgetting one lets two servers drive a motor, so it was not done.

etcd's exit when disks from before and after a survival meet had a narrower cause. A disk that started while it was cut off had heard of no later generation, and its etcd met the others' before the next roll call. Alone it can elect nobody, so it now starts only when a majority answers.
A member that *keeps running* through a survival, behind a cut, can still meet the new generation. Stopping it would rest on roll calls that time out on a busy machine.

## Who vouches for an old run's end

Control nodes forget what was confirmed when they restart. With all folders swapped, no node may write a new copy, so `run wait` on an old run exited with 4.
It was then made to succeed whenever nothing had been confirmed since the start, which also passed an end that no copy had.

| Option | Against |
|---|---|
| Keep the confirmed watermark in the catalog | Each confirmation would be a change, which needs confirming. A hall that stops right after a run would lack the last |
| Keep it in a file of each control node | A new stored file, with the same gap |
| **Count the copies that storage nodes have on disk, whichever epoch they are from** | If those nodes are down too, the answer is still "unknown", which is true |

A copy counts if the served catalog continues it and it reaches the run's end. Only copies of one epoch add up, since an epoch between two others may have lacked the change.
A copy that a promise wrote does not count: it may have got further after an earlier promise.
