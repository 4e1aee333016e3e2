# etcd: the log, and who may vote

## The log

The control nodes need one order of commands, and a store that stays flat over a 12-hour shift.

| Option | Verdict |
|---|---|
| A key for each entry | Two writers can pick the same index, so each append needs a compare-and-swap and a retry. Old keys must be deleted too |
| One key, each put an entry | Chosen. etcd numbers a key's puts in its `version`, a watch replays them, and compaction forgets them. An append is one unconditional put |

A snapshot goes in parts of 256 KiB, and counts once a head key names them. I did not try one large
value: etcd's leader sends no heartbeats while it syncs, so 20 MB in one proposal invites an election.
Every write of a snapshot is conditional on the head being older, and the head's own transaction
deletes the older parts.

`build/bin/bench_etcd FOLDER --snapshot-bytes 20000000 --kills 15`, with three members on one disk of
a 32-core VM that was also compiling (load about 10):

| | |
|---|---|
| Append, 8 under way, 200 bytes each | 2,349 a second; median 2.9 ms, p99 11 ms, most 43 ms, snapshots included |
| The store, with a 20 MB snapshot every 10,000 entries | 70 MB at entry 40,000, and 71 MB from 70,000 to 100,000 |
| From a leader's death to a committed append | Median 0.41 s, most 0.58 s |
| From a member's start to its vote | Median 0.43 s, most 5.8 s |

The slowest start matches etcd's own request timeout of 5.6 s, so I suspect a dropped proposal of the
new member's. I did not confirm it.

**Timeouts.** A follower never answers a proposal that it forwarded to a dead leader. A short timeout
cures that, but on a slow disk it would fail every append. So the timeout is 1 s, and an append that
has waited 50 ms starts a poll of the member's term. A new term fails it at once.

Heartbeats are 30 ms and the election timeout 300 ms, twice the worst p99 of `fdatasync` (154 ms) that
was measured on this disk under load. Pre-vote keeps a member that returns from deposing a leader.

## Who may vote

A member that is restarted on an empty or old disk has forgotten what it acknowledged, and etcd lets
it vote. If the third member lags and the leader is down, the two elect a leader that lacks a
committed verdict. A disk cannot tell that it is old, so no start trusts its disk unless it must:

1. If the others have a quorum, remove the old member, add a learner, clear the disk, catch up, and
   be promoted. The proof of their quorum is a linearizable read made while this etcd is stopped.
2. Otherwise, vote from the disk. An old disk is then a second fault.
3. With no data, wait, unless the whole cluster is new.

| Race | Rule | Test |
|---|---|---|
| The leader restarts with an old disk before the others have elected | etcd's peer port answers without a quorum. If enough voters run, wait up to 10 s for their election | `TheLeaderComesBackAtOnceWithAnOldDisk` |
| An empty disk starts first after a power cut, and sees nobody | Silence is no proof of a new hall. A blank node says so on its peer port, and it takes a majority of blank nodes to found a cluster | `AnEmptyDiskDoesNotElectAMemberThatLags` |
| The first founder starts etcd, so the other blank nodes now see a cluster and wait for ever | Each disk draws a ticket, which is part of its member's name. A blank disk may take a seat that bears its ticket; a replaced disk has another | Every test's start |
| Two nodes found at once, with different views | Only the lowest founds. The cluster's ID comes from the tickets, and a node joins one cluster, so at most one has a quorum | By reasoning only |
| Removed, and then the quorum is lost | The voters that remain vote from their disks when they return. The disk is cleared only after the removal has committed | `PowerFailsWhileOneIsRejoining` |
| A member votes from a disk whose ID was removed, or hangs | It starts afresh if etcd ends, or if it has no leader while the others are seen ten times to have a quorum | `AnOldDiskOfARemovedMember…`, `AnEtcdThatDiesOrHangsAloneIsReplaced` |
| Of five, one dies as a learner, and etcd has room for only one | After 15 s the next one removes it | `ADeadLearnerDoesNotKeepAnotherOut` |
| Two blank nodes found a cluster while the only good disk is off | That disk's data is set aside when it joins, not deleted | By reasoning only |

etcd promotes a learner at 90% of the leader's index, which after a shift is 40,000 entries behind.
We ask only once the learner serves clients, which means that it has applied its own arrival.

**What it costs.** While one of three rejoins there are two voters. If one of those loses its disk in
that half second, the cluster needs an operator, although the rejoining node's old disk may have been
good. Adding the learner before removing the old member would close that window, but needs a second
peer port for each node.

**Not chosen:** to found a cluster of one and let the others join as learners. It needs no tickets, but
it commits with no redundancy at first, and a copy of that first disk would be a quorum by itself.

## Wrong guesses

- I expected `--force-new-cluster` to keep every acknowledged write of a member that had them all. In
  the test it lost the last one. It keeps the entries that the disk *knows* to be committed, and after
  a crash that is one write behind. The manual says so, and the test now asks for no more than that.
- I gave changes of members 5 s, for slow disks. When two nodes rejoined together, one change got no
  answer and the node sat out all 5 s. It is 2 s now.
