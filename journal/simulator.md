# The simulator

## The problem

The promises concern moments that a test of real processes hits by luck: between an fsync and its
acknowledgement, or between two versions of a placement. Such a test takes seconds, and does not
repeat. The role classes know no sockets, clocks or disks, so they can run on simulated ones.
[tests/sim/README.md](../tests/sim/README.md) says how to use it and what it checks.

## Choices

None of the other options here was built; the reasons are argued, and only the figures measured.

- **Connections, not packets.** The nodes speak TCP, so a partition holds messages up and then breaks
  the link, at each end at another time. Dropping single messages would find bugs that cannot happen.
- **etcd is a linearizable log, not a Raft.** What the nodes can see of it is modelled: it needs a
  majority, stalls for elections, and commits some appends after they have timed out.
- **A disk holds only what is durable.** A store is one step inside a job that takes time. A crash
  runs the jobs under way against a disk that fails after a few writes, leaving each piece absent,
  torn or whole. Fibers would interleave jobs more finely, but the shelf locks each file anyway, so
  one job now and then runs between two calls of another.
- **Destroyed pieces count as their node's one failure.** A node cannot know at once that its disk
  has rotted, so the checker credits it with those pieces and still takes any one node away. At rest
  only intact pieces count.
- **Half of the faults wait for a message** of one kind and strike its sender or receiver. With tiny
  frames a train is in flight for about a millisecond, which a random moment seldom hits.
- **Bugs are planted by replacing text** in a copy of a source file. Production code has no hook, and
  a replacement that no longer applies fails its test without breaking the build.
- **Seeds run in forked workers**, so that a broken invariant, which aborts, is reported with its seed.

## Bugs that it found

A seed tells its story only on the code and scenario of its day.

| Seed or script | Bug | Fix |
|---|---|---|
| 488 | With one storage node in reach, constants on that node alone counted as stored | They count only on two |
| `StorageStopsDeletingWhenTheLogGoesBack` | Keep-alive entries carried a rolled-back log past a storage node's mark, and the node trusted it | The mark names its entry's writer |
| `ABuilderThatAnswersButDoesNoWork…` | Its trains were taken over so quickly that its status stayed green | Three overdue attempts in a row mean stalled |
| 2557, 4492, 25208 | A late repeat of a start revived a deleted run | The catalog remembers deleted requests |
| 9939 | A repair wrote a file just after its run was deleted, and it stayed | The range gets another pass |
| 48396 | Just after a control node's clock stepped, it started a run 2.5 s in the past | It waits for fresh reports |
| 6931 | A failed search for deleted runs' files was never repeated | It is |
| `AWokenControlNodeStartsNoRun…`, 121554 | A woken control node started a run whose client had left, or had been refused by another | It drops requests that may have waited |
| 1759, 4746 | One disk that takes 10 s held up every survey, so runs did not finish | A survey does without a node that it can spare |
| 19815 | Constants were computed again for ever if their range moved meanwhile | They are recorded whatever the placement |
| 45465 | A range went back to the slow node that it had been taken from | Only if the others are stuck |
| 613450 | The scrub sealed a file while a losing piece was being written to it, so the file was hidden as its run finished | It waits for writes |
| `AStartThatWasHeldUp…` | A start that a partition held up took effect after another control node had refused its repeat | The client withdraws the request before it says "refused" |
| `AStorageNodeCutOffAsARangeCloses…` | The others rebuilt the share of a node that was back, and the run finished 20 s after its return | It is placed there again at once |
| 12122, `ALateOneCostsNoTrainOfARunThatKeepsHits` | A late retune made builders start trains again that front-ends had let go | See [calibration.md](calibration.md) |
| 441307, `ARestartedBuilderIsOffered…` | Front-ends passed over a silent builder for 5 s, even after it had restarted | A new link counts as speaking |
| 3490311, `ASlowDiskIsWaitedForOnce…` | Each survey waited 2 s for the same slow disk, so a dark run of 20 files took 40 to 80 s to finish | A node that one survey did without is not waited for by the next |
| 163036, `TheOnlyBuilderGetsTrainsAgain…` | An offer that crossed a builder's last quote counted against it for ever, so a front-end that was shedding never offered to it again | It counts for one lease |
| 463549, `ABuilderThatCannotReachOneOfTwo…` | A builder that could not reach enough storage nodes took the other builder's verdicts for progress in its own queue | It is overdue. The script's longest wait fell from 1.40 to 1.52 s to 0.79 to 0.97 s, over 30 seeds |
| `Overload` | It reproduced the collapse of [overload.md](overload.md), and hung on a storm of offers in the first fix | See there |

## Where the simulator itself was wrong

- It gave every reader a snapshot at each compaction, so control nodes never saw their own barrier
  (50 of the first 200 seeds). A watch that keeps up gets every entry.
- It charged ledgers and snapshots at the port speed that suits 50-byte pieces, so that one took
  seconds (seeds 2177 and 37145). They now travel free.
- It demanded no loss when all three control nodes died within milliseconds of a start, before any
  front-end knew of the run (seeds 42945 and 80930). That is excused, in that run alone, for 100 ms
  after a request that is not yet committed, and for 50 ms after the commit. At first it was counted only from the
  request, but a start can wait longer than that for builders to load constants.
- It gave a run 60 s to finish on a slow disk, however many files it had (seed 32169). Each file now
  adds 5 s, if the fault is a slow disk.
- Its client asked for 2,600 trains at once, and overran storage's bounded queue of reads (seed
  445713). It now reads in batches.
- Its first overload script had 6 builders and passed, while real processes collapsed. The collapse
  needs more builders than a buffer has slots. But with 24 slow builders a train needs 3.6 s to
  enter one, which a 2 s buffer cannot cover, so that case has 6 again. The share of capacity saved
  is 95% with 4 or 6 builders, 90% with 8, 88% with 10, 81% with 12 and 73% with 16.
- After a power cut with old control disks, it demanded what only a storage node knew that had not started yet (seeds 89623 and
  193432). If no other node shows a loss, the hall cannot tell that node from a dead one, without which it must restart. Such a
  node now counts from 200 ms after its start, or at once if anything was restored.
- It asked that a deleted run be durable, when the catalog had forgotten the deletion and the only node that knew of it was down.

## How much it sees

Seeds of 1..2000 that fail with each planted bug, at 141f5d9:

| Bug | Seeds |
|---|---|
| Acknowledging before the fsync | 921 |
| Acknowledging a failed fsync | 105 |
| Releasing a fragment once it has been sent | 117 |
| Skipping the compare-and-swap | 250 |
| Deleting before a placement has settled | 530 |
| Adopting an attempt that lacks its redundancy | 7 |
| Leaking a builder's reservation | 358 |

An eighth, not checking frames against their checksums, was caught by 3 seeds in 10,808. That is too
rare for every test run, so a script flips bits in frames instead.

4,000 seeds ran 2,896 of the 2,969 lines (97%) in the `.cpp` files of `catalog`, `protocol` and the four
roles, by gcov, before the overload fixes. 5,000 seeds gave the same totals with GCC and with Clang
under the address and undefined-behaviour sanitizers.

## A million seeds

Each ran as `nice -n 19 simulate --seeds A..B --jobs 16`, in slices, on a busy 32-core AMD EPYC.

| Commit | Seeds | Time | Failed |
|---|---|---|---|
| 3420757 | 1..1,000,000 | 12 min | 2: 445713 and 613450 |
| dc5e344 | 1..750,000 | 7 min | 1: 441307 |
| 6704807 | 2,000,001..2,250,000 | 13 min, with 4 jobs | 0 |
| bd6134e | 3,000,001..3,100,000 | 5 min, with 3 jobs | 0 |
| 53c9cec | 1..1,000,000 | On 60 two-core machines | 2: 540052 and 238872 |
| 17af3c7 | 1..1,000,000 | On 72 two-core machines | 2: 412529 and 368970 |
| 6fb9c2f | 1..1,000,000 | On 72 two-core machines | 0 |
| 8363e33 | 1,000,001..7,000,000 | 20 min, on 30 two-core machines | 9 |
| 10ed702 | 1..1,000,000 | On separate machines | 0 |
| 09f3f3e | 1..1,000,000 | 85 s, on 70 two-core machines | 0 |

The first million had 4.06 million faults in 3,215 simulated hours, and 18.2 million complete, 1.1 million
partial and 1.8 million lost trains. Losses are allowed in storms and overloads, which are 45% of the
seeds, and after faults of the whole hall. The second run has both fixes, and adds photon runs, hit
filtering and retuning. No seed of any run found a saved train that could not be read, wrong bytes or a
second verdict.

- 445713 was the simulated client's fault, and 613450 the scrub's (both above). Each passes at 3420757
  with its fix applied.
- In 441307 one of two builders had its clock 400 s behind, and a train took 2.9 s to be saved. We
  guessed that the other just queued. In fact it had restarted, and got no offers (above).
- In 540052 a node said `Hold` and then silently lost a parity file. The simulator took another node's spare
  copy for a repair, declared rest, and so stopped excusing the loss. The spare was then deleted, as it should
  be once all have said `Hold`. That same event sends the first node on the pass that finds the loss.
  Rest now needs each piece on its own node, and the seed passes with that change alone.
- In 238872 a range was widened to a node whose disk took 10 s for each job. It had nothing to store for the
  range, but queued three jobs before each `Hold`. Empty jobs are now skipped. That also changes the seed's
  course, so its passing proves little.
- 412529 lost a train to one short pause. The woken front-end was short of room, so it offered to another builder
  than the rest did, and then told that one to stand down. It sent the `Abandon` that sheds a train, and a
  front-end that the owner's claim had not yet reached dropped its fragment. Standing down now only withdraws a claim.
- In 368970 a front-end came back 20 ms before a train left the buffers, and started a second attempt. Each
  attempt then had one fragment that the other could not get, and the one that lacked a healthy module won. The
  earlier candidate now wins such a tie. `ALateFrontendDoesNotCostAHealthyModule` fails on two of its five seeds without that.
- Of the nine in six million, seven were all control nodes dying 2 to 17 ms after they had committed a start, and
  one was the slow disk (both above). Nothing can cure the first: whoever tells the front-ends can die just before.
- The ninth, 1473848, had 3,400 files of one train each, and rot in the last of them. The scrub reads one range
  at a time, and had not got there within the 180 s that are allowed for rest. It passes when given 400 s. Neither
  the limit nor the scrub was changed, so such a seed can come again.

Any change to timing gives every seed a new course, so each million is a new sample. Most of the large runs
found something, at about two in a million, and a clean one does not mean that nothing is left.

## A million seeds with operators' faults

| Commit | Seeds | Failed | What they were |
|---|---|---|---|
| 21abcbc | About 510,000 | 9 | Eight left no room to seal a run |
| 02c1695 | 518,000 | 2 | A front-end never offered to a restarted builder again, and a cut-off builder took others' verdicts for its own progress |
| 5a8a7e0 | 1,000,036 | 7 | See below |
| 8743b08 | 1,000,036 | 4 | The scenario's fault, below |
| The next commit to the simulator | 1,000,036 | 0 | |

Five of the seven were bugs. A control node dropped a subscription that came before its catalog was confirmed (two seeds). A slow builder
was not raced when its train was alone, or when its promise kept slipping (two). And a storage node acknowledged pieces, or removed a
deleted run, before its copy of the catalog knew of the start or the deletion (one). The first answer to the slow builder was to allow
it 7.5 s. That was reverted, and the scheduler mended instead.

One of the other two, and all four of the next million, came from the scenario: a job that began on a slow disk ran its full 10 s after the fault had
healed, so the next round had two faults and was held to the limits for one. Such a round now waits for that job. The last was the folder of
a run whose start every disk had forgotten. The checker took it for a deleted run's, but leaving it alone is right. A model that had written
neither change checked each. The exemption for that folder could still be narrower: it infers that the number was skipped, and does not look for the warning.

## Seeds after placement by a table, stale catalogs and the check of causes

With those three in the scenario, about 1 seed in 2,000 failed. None lost a stored byte or gave a wrong one.

| What failed | Cause | Fix |
|---|---|---|
| A saved train was missing from the ledger (the commonest) | A dark run that was closed with `--give-up` got its constants, and so could no longer grow | Such a run gets no constants |
| A run stayed open for ever after a power cut | A node was expected to have known the run because it had pieces of it. It had got them after the restart | Only verdicts from before it had its folder count |
| One fault cost a module, with a buffer of 0.5 s | A front-end without the control nodes saw no verdicts, and old claims held its slots for a lease | It asks after a claim that is not renewed |
| A woken front-end offered nothing for 1.9 s | Builders had quoted a backlog before they had measured themselves, and never took that back | They quote again |
| A full run could not be sealed (1 module on 8 or 9 nodes) | As the disks filled, the module was recorded on more nodes than it may have files, and no node had room for the rest | A hall of more than 6 storage nodes keeps 1 s of a module's pieces free on each, and ends the run when no node can be given a module. Short files are not joined when room is tight |
| With module 0 cut off and a buffer of 0.5 s, nobody offered | The others waited a lease for it, which is longer than a fragment stays | They wait half of that stay at most |
| Slow readouts lost every train from some point on | Trains were shed before a claim told of the overload, so each front-end skipped other trains | A shed train tells of it too |
| "Not read out" | A front-end forgot a fragment when a builder passed on that the train was stored | It remembers until the verdict |
| "Overload" or "its builder died" | In a buffer of two slots no fragment waited long enough to show that the front-end was cut off | It counts from when the buffer was last empty |
| "Too few storage nodes" | A node reports a failed write for 3 s, also while it stores again | A train that is saved ends the outage |

Wrong guesses:

- **Keeping short files is enough to seal a full run.** It only changed which node had no room. A reserve of 8 pieces then passed that seed, and failed another at 50 Hz.
  A reserve of 1 s still failed 4 of 5 seeds of a script with 1 module on 9 nodes. Ending the run sooner mended that, but alone it left most of the room unused in 6 of 1,500 seeds, so it waits until half is used.
- **A front-end is still unheard if a builder said so lately, counted from its last word.** After a pause that outlived the cut.
- **A front-end must not close other attempts once the builder that stored the train has died.** Another attempt would lack its module, while the coordinator adopts
  the stored one whole. `TrainsThatDeadBuildersHadStored…` shows that this takes seconds, not `patience_s`.

Where the simulator was wrong:

- The check of causes did not see a narrow disk, a reset link, or control nodes that withheld the catalog. Nor did it know that a front-end that hears of a run late has a buffer's worth at once.
- It did not count storage memory that is smaller than a train as a cause of "too few storage nodes took it in time".
- Bytes keep the pace of the port at which they were queued, so a healed fault could last minutes more. The wait for rest now begins after them.
- It stripped the labels from folders that held ledgers of a given-up run, which no release without labels could have written. The node rightly left them alone.
- It wanted a run's files in view as the run finished, also if the run was deleted or a given-up train was just being put back. They are still checked at rest.
- It wanted a run on full disks decided, although a train of it could only be rebuilt, after an outage and with a disk destroyed. That run must finish once there is room.

The profile is flat: the allocator takes 17%, and no other function 4%. On 200 seeds, a build with `-march=native`, link-time and profile-guided optimization and a
pool allocator took 26 ms of CPU a seed instead of 36, with the same totals. That is one run each, on a busy machine, and the parts were not measured apart.

## Seeds before release 0.3.0

At 8d85ccc and just after, about 7 seeds in 100,000 failed. One called a saved train lost, and none lost or changed a stored byte. The scripts
were also run on 60 seeds each instead of 5.

| Seed or script | Cause | Fix |
|---|---|---|
| 387903 | With no redundancy, a partial train whose verdict was lost could not be adopted, since only parity showed that an attempt was finished | After an outage it is adopted once all storage nodes have answered |
| 18429, `OfBuilderPortsShedsWholeTrains` (5 of 60) | Builders reported the wait for their own slow link as a wait for storage. Healthy nodes were relieved, and the extra parity filled those links further | A builder leaves out the time in which its own link is busy, until the piece has left |
| 52724, 88538, 249023 | A builder offered its pieces to a node with a wrong folder until `patience_s`, although two others would have taken them | It parks pieces that are refused for `T` |
| 501761 | A train could be parked only once, and the second node was slow too | It is parked again after half of `patience_s` |
| 62335, 96967 | A node was ready before its folder had a copy of the catalog. After a power cut it passed for a blank one, and the run stayed open | It is ready once it has the copy |
| 223021 | A restore made the catalog continue the lost log, so an old report from that log counted as another node serving it | Only reports from after the restore count |
| `NothingIsServedUntilStorageIsBack…` (1 of 60) | The 3 s for the last storage node were counted from the control nodes' start, a minute earlier | They count from the first storage node's start |
| `AModuleThatHasBeenOnMoreNodes…` (4 of 60) | A module was on 9 nodes in its last range, and the two neighbours had no room for three nodes' pieces | A nearly full run ends when a module reaches its seventh node |
| `NodesThatWereJustFull…` (1 of 1,000) | Once there was room again, the failed writes of a full disk counted as a stall for 3 s, and the nodes rested through the next run | Failures from while it was full do not count |
| 43110, 210798, 256026 | "Could reach no builder", judged on waking or just after an offer, before any answer could have come | The suspicion must last 25 ms |
| 225145, 526686, 267732 | "Its builder died", said by a front-end that was itself cut off | It blames no builder while it suspects that. A lost train gets the reason that most front-ends give |
| 53265, 548602 | "Overload", when an idle builder with a wrong clock declined | "No builder saved it in time" |
| 280927, 1102075 | "Not read out" or "no builder", for a front-end that made offers but heard no claim | It is called silent, unless it has said "later" |
| 776298 | "Too few storage nodes", for an attempt that had been giving way to another | That time is not storage's |
| 84957 | "Too few storage nodes", from a node that reported one failed write for 3 s | 1 s, if it has written since |

An offer that was answered by `Closed` also counted as that builder's work for 0.9 s. That was suspected in seed 305058, which no longer failed, and was
mended from reading the code.

Wrong guesses about a builder's own link:

- **Leave out all the time in which it is busy.** That also hid a node that was silent, and a disk at 90%.
- **Leave out only what the node has granted.** In an overload most of the wait comes before the grant: 4 of 40 seeds still failed.
- **Report nothing while it is saturated.** The waits that were still reported were a biased sample: 24 of 60 failed.
- **Keep the first 0.3 s.** That passes with the coordinator's old margins, but not with its new ones, which assume that a healthy node's waits are near zero.

Where the simulator was wrong, or too lenient:

- **Too lenient:** that the hall had just been started counted as bad disks and stopped control nodes, which excused most reasons for the first 3.5 s. And the start of any
  later run excused an earlier run's trains. Neither does now.
- **Too lenient:** the wait for rest began after a healed port's backlog, however long. The backlog now speeds up with the port, and is not waited for (357242, 1020430).
- It looked at the machines every 10 ms, and missed a clock that was wrong for 2 ms (77462).
- It wanted constants kept for a run that had been deleted, when the catalog had forgotten only that deletion (91765).
- Its operator never gave up while a start was being refused, although two folders were gone (251257).
- "No builder saved it in time" is also true when the control nodes were late (224426), or a builder's clock was wrong.
- A train of hits that is adopted with no parity may have been filtered with modules that were never stored. A frame that only those could decide may now be there or not.
- `AFrontendThatMissedTheStart…` could kill the control nodes before any node had heard of the start (1 of 60). It waits 10 ms.

Later sweeps found more, which was mended too:

| Seed | Cause | Fix |
|---|---|---|
| 1777830 | Of three storage nodes one was full and one relieved, so no placement could seal the run | A relieved node stands in if too few others can |
| 857 | Refused pieces tried each of six wrong folders in turn | They go to the table's nodes |
| 1316416, 1548848 | "Its builder died", for a verdict that was only late, or for a death from before a pause | Other reasons are given |

### The sweep before the release

**The million was not reached, and the sweep was not clean.** Seeds 1 to 639,000 ran on 84e1b9d, in 38 min of a shared 32-core machine's idle time, and 16 failed.
That build had `-march=native`, link-time and profile-guided optimization and mimalloc. On 400 seeds such a build took 43 ms of CPU a seed instead of 68, in
one run each on a busy machine. None of the 16 is mended, and none was a removed byte or a wrong pixel.

| Seeds | Failure | Cause |
|---|---|---|
| 626751 | A saved train is not saved in the catalog at rest. It had been given up, and was then revised to complete | Not found. A late node's catalog was merged in 0.3 s after the revision, so the merge is the suspect |
| 379852 | A given-up train of hits came back with another number of frames than the checker expected | Not found. There were retunes and a restored catalog in between |
| 256752 | A run was started 26 min in the future, and so blocked the next | A control node's clock had been 26 min behind for 37 ms, just before. How that reached the start was not traced |
| 27682, 120780, 555862 | "Overload", from a front-end that was cut off | In 27682 a buffer of two slots overflowed before any builder had said that it heard nothing. The others were not read |
| 32914, 182385 | "Overload", when a front-end or builder was cut off from control nodes | Not found |
| 56218, 261948, 356767, 418018 | "Could reach no builder", when it could | Not found |
| 300816 | "Its builder died", from a front-end that was cut off | Not found |
| 288074, 557751 | "Too few storage nodes", when enough worked | Not found |
| 370920 | The 300 s alarm | The seed needs 25 s of CPU, and got too little at idle priority. Alone it passes |

Also left open:

- **A saved partial train can be called lost** (1296971 and 1910715, on earlier commits). Its verdict was lost with the control disks, and all its parity is on the one storage node
  that is still away. Only parity shows that a partial attempt was finished, so it is not adopted, and the verdict is final when that node returns. Its pieces stay on disk, unlisted.
  Adopting it with new parity is not safe: an unfinished attempt may have other parity under the same key on the absent node. The verdict would have to stay open to revision.
- A node that has failed one write, and is then offered none, counts as stalled for 3 s. An overload in that time is blamed on storage (442467).
- On 60 seeds, all scripts but `LimpingStorage`, which was left out, passed at 22c62b6, except seed 42 of `TheOldestGoFirstAndTheDarkRunInUseStays`. Its cause is not known.

### The sweep before 0.3.1

**The million was reached, but was not clean: 13 of seeds 1 to 1,000,000 failed.** They had 4.46 million faults in 6,538 simulated hours, and took 42 min.
It ran on c8d687a, at idle priority on a shared 32-core machine. The first 135,000 seeds or so had the ordinary build with mimalloc, and the rest `-march=native`, link-time and
profile-guided optimization as well. None of the failures is mended, and none was a removed byte or a wrong pixel.

| Seeds | Failure | Cause |
|---|---|---|
| 43760, 132610, 772240 | No visible file lists a saved train | It had been given up, and was revised to saved while the operator had old folders in place on all storage nodes. Their own folders then came back as they were before the revision, and the range was not sealed again |
| 313192 | One fault lost two whole trains, as overload, instead of one module | A front-end's clock was 3.4 s ahead, so it read out 34 trains at once, in a hall whose builders need 0.2 s for a train. Why those two were shed whole was not traced |
| 54577, 347334 | `trace` says "its builder died", of a front-end whose messages were lost | A quote of "no room" counts as an answer, even from a builder that cannot hear the front-end. So it does not doubt itself, and blames the links that time out |
| 124122, 618301 | A dark run had not finished after 60 s beside a storage port of 130 or 200 bytes a second | In 124122 one module's constants took 47 s. In 618301 two nodes had not confirmed the constants' new placement, which included the slow one. Not traced further |
| 135828 | A run that filled the disks was not sealed (1 module on 6 nodes) | The module had been on five nodes in turn, and one never confirmed the last placement. Not traced further |
| 496588 | One slow builder held a train up for 2.6 s, against a limit of 2.5 s | The second builder was offered it only after 2.3 s, as a copy |
| 816477 | A dark run had not finished after 60 s beside a disk that takes 1 s for each job | Not traced |
| 945529 | `trace` says "its builder died", of a front-end that was deaf for 12 s | Not traced. It was said just after the cut had healed |
| 744941 | `status` calls a builder stalled a minute after it had been slow, while it waited for the only control node | Probably it had had no frames since, so its last two batches were still slow ones |

The untrue causes of the sweep before are mended: see [true-reasons.md](true-reasons.md).

What made seeds cheaper, and what did not, each in one run on a busy machine:

- The simulated disk added up all its pieces at each write, which was about a fifth of the profile. It now counts only the files that have changed.
- A size-class allocator of 20 lines was slower than mimalloc: 4.7 s against 3.5 s for 101 seeds.
- A profile from an hour earlier gained nothing over the ordinary build with mimalloc. The sweep's build had a fresh one, and `-fprofile-partial-training`.
