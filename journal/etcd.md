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

## Which etcd to ship

Three faults of etcd 3.4.23 matter: a panic if the disk fills during a defragmentation (fixed in 3.4.35), corruption if a snapshot
arrives during one (3.4.38), and stale linearizable reads after a pause (3.4.42, etcd's issue 20418).

| Source | Has |
|---|---|
| Debian 12 | 3.4.23, and nothing in its backports |
| Debian 13 | 3.5.16, which is older than the matching fixes |
| conda-forge | 3.4.16 |
| Go modules | 3.5.37 and 3.6.18, which need Go 1.26; 3.5.30 needs 1.25. Debian 12 has Go 1.19, and 1.23 in its backports |

The stale reads are fixed in 3.5.28, by etcd's changelog. So a fixed etcd needs a compiler from outside the system's packages.

| Option | Verdict |
|---|---|
| Always the system's (up to 0.3.0) | Has all three faults |
| Require Go 1.26 | The README's two commands would fail on a plain Debian |
| Compile 3.6 | etcd promises to open only the minor version before its own, and the stored halls have 3.4's data |
| **Compile 3.5.37 where Go 1.26 is found, and else take the system's** | Chosen. It costs about 170 CPU-seconds, once. The code still may not depend on the three fixes |

With each of 3.5.37 and 3.6.18, the driver's 27 tests passed, and so did 55 system tests: of the store, membership, control faults, catalog loss, device claims and the
stored halls of three releases. That was one run each, at a load of 60.

The choice goes one way. Given a hall that had run with 3.5.37, 3.4.23 exited with "invalid downgrade", and `up` said for two minutes only that it was waiting for an election. It now
says that etcd keeps exiting. With the `etcd` folders removed, the same hall was up in 0.9 s, with both its runs. For the same reason, `stored_halls.py` insists on 3.4.

**No defragmenting.** It was only there to get back under the quota, and the quota protected nothing, since it was doubled whenever the
store outgrew it. With a store of 20 MB, 8 MB free and the alarm raised, release 0.2.0 never cleared the alarm and refused every start. I
expected the panic, and saw none in 15 s. Now there is no quota, and an alarm in old data is simply cleared. The store's file no longer shrinks, but
etcd reuses its free pages.

**Stale reads.** I went through every linearizable read.

| Read | If it is stale |
|---|---|
| Whether a catalog is current | It is not a read: a barrier goes through the log |
| Whether the others have a quorum | The change of members that follows fails, and the disk is cleared only after that |
| The log's end; a member's revision against its leader's | The log is read again, or the member is copied afresh |
| The list of deeds | It counts only if it has the server's own deeds, and then it has all earlier ones |
| A device server's folder token | A read and then a put could replace the token. It is one transaction now |

## A mix of old and empty disks

etcd had twice been seen to need 65 to 70 s for this. I wrote a trial that backs up three members between writes and restarts, kills them
all, gives each its current disk, an empty one or any backup, and times the next write. Each cluster goes through four such rounds.
The machine had a load of 30 to 60.

| Code | Recoveries | Median | Slowest that ended | No quorum after 120 s |
|---|---|---|---|---|
| 0.2.0's rules | 119 | 3.4 s | 28 s | 3 |
| A vote counts only if the voter's list has the candidate | 224 | 5.5 s | 76 s | 1 |
| **Members that never had a leader give up their logs** | 320 | 5.8 s | 47 s | 0 |

The rows are not the same draws: the first starts all nodes together, and the other two stagger half of the starts. It was not an alternating comparison.

**The slow ones** are members whose etcd keeps exiting, mostly because the others have removed them. A disk counts as unusable after three
such starts, and each start waits for the fence, for its turn, or up to 10 s for the others' election. The 76 s were two nodes going through
that in turn. That is probably what was seen.

The fence is now waited for once for each loss of the quorum: a disk that has been started since might as well have run on. The trial is in
`alternatives/catalog/etcd-mixed-disks-trial.patch`. These are the same 40 seeds, once each, partly side by side, with etcd 3.4.23 and a load of 80 to 170:

| The fence is waited for | Recoveries | Median | Over 10 s | Over 20 s | Slowest |
|---|---|---|---|---|---|
| At each start | 160 | 3.1 s | 36 | 13 | 45.0 s |
| **Once** | 160 | 3.2 s | 39 | 5 | 25.5 s |

Neither row has a wait of 65 s. In two of the slowest that are left, one node's etcd took 6 s for each of its exits, and the other hall waited 10 s for an election and
10 s more to find a member left out.

**The ones that never ended** all came after an earlier round, with one disk from before that recovery and one from after it. The two had committed different entries at the
same index. The follower had voted for the leader and its log never grew, while the leader's did. As I read etcd's raft, it acknowledges what it has committed, refuses what follows, and
so the two go round for ever, while heartbeats keep the leader in office.

I first guessed that a member cannot answer a candidate that it has never heard of, and changed the rule for a certain deadlock. A test of that case
passed without the change, and the trial found a stall among members that all knew each other. No list of members shows it.

Carrying on alone after a timeout would split the hall if the others' disks had only stalled. Giving up one's own log cannot: the first node carries on only
when the others really have none. Members that have had a leader since they started never give up, so a stalled disk in a running hall does not set it off.

At first such a node kept its ticket. With etcd 3.5, in 2 of 6 tries it then saw its old seat while the survivor replayed its log, took that for an invitation, and started as a
founder. It now draws a new ticket. The last row of the table was measured before that change.

## Two ways to a quorum?

If the catalog is a cache of what storage knows, a node could either join the others or found a new cluster, and never vote from its disk. That would
remove the fence, the turns, the survivor and the generations, about a third of the driver by my estimate. `alternatives/catalog/etcd-two-ways.patch` does the first step.

It fails 11 of the driver's 27 tests, and `test_an_empty_control_node_does_not_outvote_the_one_that_knows`. The tests of power cuts pass, since verdicts can
be made again from storage. Some of the 11 only look for the old ways. The others lose acknowledged entries, with no disk lost, and that matters because etcd holds more than a cache:

| Only etcd has | After each power cut, with two ways |
|---|---|
| The last changes. Copies are synced after a client has been told | A start, stop or deletion that was confirmed is forgotten, and a shown verdict is decided again. Today that takes lost control disks too |
| The device servers' deeds | A second server can take the devices of one that is cut off or paused |
| The catalog of a hall of release 0.1.0, until its first start | That hall has no runs. The stored hall passes only because it is opened as a sole survivor, which the patch leaves in |

So voting from disk stays. Founding in place of the automatic survivor would lose the deeds when two disks are lost, and the survivor is needed anyway for new addresses.
To get to two ways, clients would have to wait for the copies, and the deeds would have to move into the catalog.
