# Blocks of trains

**State: the default above 40 Hz, also for dark runs.**

## The problem

A fragment of 4 kB costs 116 to 158 microseconds of bookkeeping, where its bytes need 4. So 18 modules stop at 3 kHz on 8 cores. The same images pass at 10 kHz on two cores as 40 trains of 250 frames a second. The protocol is fast enough if consecutive trains travel together, as a *block*.

A review proposed fixed blocks: N trains, counted from the run's first. Everybody then agrees on a block without a word. But if the triggers pause within a block, its trains wait in the front-ends, unsaved, for as long as the pause lasts. We require that what has come is saved within half a second, also when the IDs stand still.

So a block must sometimes end early, and that is a decision. A front-end cannot tell a pause of the triggers from lost packets or a stall of its own. Two front-ends can therefore end a block at different trains, and no rule on their inputs prevents it. The design has to make disagreement harmless.

## The options

| Way | A block that does not fill in 40 ms | If two blocks overlap |
|---|---|---|
| Wait | Waits | They cannot |
| Singles | Its trains travel one by one, as today | The later verdict is refused |
| Refuse | Ends there, and the next begins with the next train | The later verdict is refused, and its other trains are built again |
| **Trim** | The same | The later verdict counts for the trains that have none yet |

`alternatives/builders/block_cuts.py` models the cuts, the catalog and the buffers, with no links, pixels or builders. Storing takes 50 to 100 ms. In its fault, two front-ends choose builders for 1 s, during a stall of 3 s of the control nodes. The buffers last 2 s. Each figure is the worst or the sum of 50 seeds of 8 s.

| Triggers | Slowest (s): wait; the others | Attempts a second: singles; trim | Stored but lost: refuse; trim |
|---|---|---|---|
| 2 kHz, as configured | 0.13; 0.13 | 31; 31 | 0; 0 |
| 2 kHz with pauses of 1.5 s | **2.40**; 0.14 | 40; 11 | 0; 0 |
| 200 Hz, with 2 kHz configured | 0.41; 0.14 | 200; 25 | **785**; 0 |
| 5 kHz, with 40 kHz configured | 0.30; 0.14 | **5,000**; 29 | **20,274**; 0 |
| Single triggers | **7.84**; 0.14 | 2; 2 | 0; 0 |

- **Waiting** breaks the requirement.
- **Singles** fall off a cliff. A hall for 40 kHz would fail at 5 kHz, which is more than today's protocol carries. They would also keep all the batching that blocks are to replace.
- **Refusing** loses trains that are safe on disk. While the control nodes stall, front-ends let go of trains that a builder has stored. If that attempt is then refused for a few trains that another has, nobody can build the rest again.
- **Trimming** lost none, and decided no train twice. A planted catalog that looked only at a block's first ID decided 1,719 and 52,917 trains twice in the two slow cases. It passed the other three, so **the simulator must have triggers that are slower than configured**. Pauses alone do not show the bug, since both front-ends cut at the pause.

I had expected cuts at powers of two to help, since two such blocks are either nested or apart. They do not: when the small one wins, the large one still has trains that only it has stored.

## The design

A block is a *stretch*: a first ID and a count. It is the unit of offer, claim, piece, parity, write and verdict.

1. **A run is divided into cells** of N trains, where N is the smallest power of two that gives at most 40 cells a second. No block crosses a cell's edge. At the configured rate a block is a cell, so front-ends agree, and all is as with fixed blocks. A range is a whole number of cells.
2. **The front-end that chooses the builder also cuts.** It ends a block at the cell's edge, at the run's end, where a tuning begins, or when its oldest train has waited 40 ms. The timer starts at that train's arrival, so it needs no later trigger.
3. **The claim tells the others the stretch.** They keep encoded trains in order, uncut, and make their piece when a claim names it. A piece is its frames' chunks and an index, so that needs no encoding. They cut by themselves only where today they choose by themselves, when no claim comes.
4. **A module answers for each train of the stretch**: it has it, or it has a *gap* with a reason. It says `Later` while a train may still come, by today's rules. So a lost packet costs one module of one train.
5. **The first verdict counts for each ID.** The catalog gives a verdict one more gap, for all modules, over the IDs that are decided already or lie past the run's end. It refuses a verdict only if no ID is left. Every node applies the same log, so all trim alike.
6. **Pieces are never cut after they are stored.** A trimmed piece keeps its dead frames, under its checksum and parity, as frames that are out of step are kept today. No index of a file names them.
7. **Only the catalog and storage see blocks.** One function expands a verdict into a row for each of its live IDs, with the positions of its frames. Clients and file layouts take only rows.

The same trimming lets a run stop at any ID, also within a block that is already stored. Every stored attempt decides all its open IDs, so disagreement cannot repeat for ever.

## What that changes

| Where | Today | With blocks |
|---|---|---|
| `Run::verdicts` | By train | By first live ID. Two verdicts can have the same first ID in their pieces' keys, so a verdict keeps both |
| `Run::has_verdict`, `undecided`, `close_what_is_decided` | A look-up, and a count of entries | A set of decided stretches |
| `fate_of` in `storage/retention.cpp` | Finds a piece's verdict by its train | By train and attempt. A piece is superseded only if every ID of it is complete in other attempts |
| `tabulate` in `files/layout/exdf.cpp` | One record for each train, in order | A row names its record and positions. Rows of two records can interleave |
| `PieceInfo` | | The count and the gaps, so that adoption and `salvage` need nothing else |
| Orphans and adoption | By train | By undecided stretch. An adopted attempt is trimmed like any other |
| Turns of the builders | By train number | By cell, plus the block's offset in it, or slow triggers would all go to one builder |
| Proof of step | For each train | The offer has each train's counter and stamp |

## In the catalog and storage

**No set of decided stretches was needed.** A verdict leaves no train of its block open, so an ID is decided exactly if some verdict's block covers it. The search goes back through the cell, and stops at the oldest open train. So snapshots have no new field, and runs without blocks keep their bytes.

**Sums go by stretch.** A verdict is cut where a gap or a trim begins or ends, and one row stands for each stretch. Only results are added by train. Delays are sampled at eight trains of a block, each standing for those after it, so percentiles err on the slow side by up to an eighth of a block.

**A late retuning** can fall inside a block that is already cut. Trimming the block there would leave trains open that the front-ends have let go. At first the catalog took the block and dropped the results from that train on, which a single train suffers only if its builder is a second late. Now the builder gives each train the recipe of its own tuning, and the attempt bears the tuning of the last. So the catalog refuses a block that was made in ignorance, and its builder makes it again, as for a single train.

**Adoption decides for neighbours too.** So the coordinator adopts a block only when it has made up its mind about all its open trains, and proposes the fullest of overlapping blocks first. A train that is no orphan holds the block up only for the patience, since IDs that stand still may never make it one. If two overlapping attempts each have a gap that the other has not, one gap counts, and the other's piece stays unlisted.

**Files change only between cells.** A key does not say where its block ends, and overlapping blocks interleave. With cuts at any train, a block's live trains could have lain in the next file's span. For the same reason, storage takes a piece while any later train of its cell is open.

**Overlaps are rare, so seeds alone hardly test them.** The first claim makes the other front-ends follow. Even with each front-end cutting at another length, 80 stormy seeds had 17 trimmed verdicts, and a catalog that does not trim was caught only at seed 92. With a rival for every block, 20 seeds had 677. Such a front-end is now built in CI. It needed one guard, against cutting a block that the front-end already has.

An adoption without gaps was caught at seed 18 of the outages.

## In the builder

A block's fragment has a summary for each train, since its trains may differ in form and tuning. The builder takes it in as one piece, and measures each train in that piece without a copy. It makes the piece anew only if a train must be encoded again, or frames are dropped.

**The proof of step** was the cost to remove. I first meant to send only each train's counter and stamp. But then a block in which anything is odd could not be judged as its trains would have been singly. So the offer has every train's whole evidence, each as its changes to the one before, and the builder can always fall back on the full proof.

It spares that proof only inside a stretch whose first and last trains it has proved. Proving just the two ends would not do: a spurious trigger in place of a real one undoes itself before the block ends. So every interval in between is compared too. A test holds the outcome to that of the full proof, train by train, under random slips and gaps.

| 18 modules, 256 steady trains, built at -O1 on a busy machine | Each train by itself | As a block |
|---|---|---|
| Full proofs | 256 | 2 |
| CPU for a train, in three runs | 45, 51 and 55 µs | 4.0, 4.4 and 5.2 µs |
| Remembered trains that a module sends for each | 11 | 5 |

The first version spared proofs only while all modules were in step. One slipped counter would then have cost two cores at 40 kHz, for as long as it lasted. Now a module that is out of step at both ends, and keeps pace, counts as out of step in between. Modules without timestamps, and uneven triggers, still need the full proof for each train.

**Gaps delay the first byte.** A piece must say what is missing, for adoption. So a block waits for every module's answer before any piece leaves, as trains of real detectors always have.

**Which attempt has more** still goes by a count of modules. A module whose front-end has let go of some of the block's trains does not count. So such an attempt gives way to one that took them in time.

At 5 kHz, with blocks of 128 and the same build, the builders spent 5.3 µs on each module's train. The kernel took 41% of that, the allocator and the rest of libc 17%, and joining checksums 6%.

## In the front-end

**Every front-end cuts, and a cut is tentative.** The design had the others keep their trains uncut until a claim came. But uncut trains would have needed their own rules for shedding, patience, reports and waiting for the chooser. So each front-end cuts by the same rule, and the dispatcher treats the block as it treats a train. A claim or a verdict that overlaps a block of which no builder has heard undoes the cut. That is cheap, since the fragment is put together only when it is first offered.

**A train's frames are shared**, and count in the buffer for as long as any block has them. So overlaps need no bookkeeping of memory.

**A late block must not displace a stored one.** While the control nodes stall, front-ends let go of stored trains. A chooser that returns then offers them again under other keys. Answered with gaps, those attempts would lack the healthy modules, and could get their verdicts in first. So a front-end says `Closed` if all of the block is stored, and otherwise `Later`. Without that rule, all five seeds of `ALateChoosersBlocksDisplaceNoneThatAwaitTheirVerdicts` propose such verdicts.

What went wrong:

- **Small blocks could not catch up.** A backlog's first offers were paced by one cell's time, but are made once in a tick. With cells of 4 at 2 kHz, the hall saved about 480 trains a second. A slip then had no verdict before its front-end restarted, and the simulator found mixed triggers. The pace now allows at least a quarter of `takeover_s` at once.
- **Shedding got dearer.** A single train was cut before it went to the anteroom. Overloaded front-ends then saved 53% of their capacity. Sent there directly, they saved 30% to 39%, with 4,000 partial trains. The chooser then outran another front-end by a second, and builders left that module out as if its link were slow. Cheaper look-ups did not help, nor did more patience in the builders. Now a front-end that is short of room and has had a slow round keeps only one bunch under way. That gives 71%, with 28 partial trains. Half a bunch and one and a half gave 73% and 72%, but with half the hall was slower to recover.
- **The half second does not hold without timestamps.** After a pause or a change of rate, such a module's trains wait to be told from held-up ones. They took up to 1.3 s, also when they travelled singly. The simulator allows them half of `buffer_s` more.

18 modules of one 32 × 64 frame, with 4 builders and 4 storage nodes. The build was at -O1, the disk in memory, and the machine's load twice its cores. The first two columns are the range of three alternate runs of 5 s, and the last is one run of 4 s. No train was lost.

| | Singly, 2 kHz | Blocks of 64, 2 kHz | Blocks of 256, 10 kHz |
|---|---|---|---|
| A front-end's CPU for a train, without its source | 65 to 71 µs | 31 to 33 µs | 19 µs |
| Of that, its loop | 50 to 55 µs | 20 µs | 12 µs |
| The whole hall, in CPU-s per GB | 45 to 50 | 15 | 8 |
| p99 to saved | 0.31 to 0.56 s | 0.11 to 0.16 s | 0.46 s |

About a quarter of the loop was the allocator. Now the raw frames of a readout group share one buffer, the encoding queue makes two allocations fewer, and look-ups of new trains stop early. Together, at 10 kHz with three modules, these took a front-end from 25 to 27 µs a train down to 21. I did not time them apart. A larger thread cache in glibc, with no fast bins, gained nothing in one try.

The builder's shortcut once differed from the full proof, which only Clang's order of evaluating the test's random numbers showed. A module that is off by about the tolerance was apart at both ends of a stretch, and in step between them. The shortcut kept it apart throughout. It now applies beside such a module only if that is off by half a trigger or more. 20,000 random blocks then showed no difference.

## An attempt to break it

A model that had not written the code ran blocks of 8 to 4,096 on real processes, on a machine with a load of 100 to 200. It killed and paused every role and the whole hall, cut links, lost packets, missed triggers, stopped and retuned within blocks, and read the runs back in every way. It saw no wrong pixel or ID. It did not try power cuts, full disks, large frames or stages.

**Slow links cost twice as much as with single trains.** Three modules sent 4 kB of noise at 1 kHz for 10 s, with `buffer_s = 2`, and the rig capped links at 2.7 MB/s. The share of complete trains was:

| Capped | Singly | Blocks of 8 | Of 32 | Of 64 | Single trains of 32 frames, at 31.25 Hz |
|---|---|---|---|---|---|
| One front-end | 81%, three times | 25% | 36%, 37% | 33%, 33% | 83% |
| All three builders | 68%, 61% | | 37%, 41% | | 80% |

The link was busy, but the front-end sent 35 MB for 14 MB of complete trains. [The cause](#making-blocks-the-default) was not in the protocol.

It also found that a late tuning cost results, that a stream's worker kept the rest of its block, and that a train was said to have lost a module that it had lacked. All three are mended. Of about 25 older tests that it ran with `--profile blocks`, five assume 10 Hz or single trains.

## Making blocks the default

**The slow links were a bug of the sockets.** The guess had been that the buffer shed blocks whose bytes were on their way. A log of the pulls showed that builders asked for the same bytes again and again, from the start of a frame, because its checksum had failed. The frames of a small block were copied together for one message, and that copy was passed to the kernel by `vmsplice`. It was then freed, and the next message overwrote it while it waited for the link. A fast link had sent it by then, and a single train's frames stay in the buffer. So neither those nor the simulator could show it.

The outbox now splices only memory that something else still holds, and a builder logs a fragment that came damaged. With blocks of 32, in one run each:

| Capped | Before | After | Singly |
|---|---|---|---|
| One front-end | 42% | 83% | 81% |
| All three builders | 36% | 78% | 61% to 68% |

**A cell is shorter if it would be large**: at most 32 MiB for a module, where the fixed cost is under a hundredth, and at most an eighth of any node's memory. So a configuration whose memory held a train still starts.

**A train now waits up to 70 ms for its block, and not 40.** A cell lasts 25 to 50 ms, and trains are read out in groups of 16 ms. At 1.3 kHz every cell would have been cut in two. This was found by reckoning.

**Dark runs** needed one change. The node that computes constants cuts each train's frames out of its block, so the rest of the calibration still sees single trains.

**Slow readouts left half of the trains partial**, at 1.3 times their capacity. Front-ends skip the same trains only once a builder has told them of the overload. A single train that one of them had skipped was shed, which told them. A block with a few gaps is not shed, and was stored before its claim was renewed. A builder now claims a block again as soon as most front-ends are pressed.

With simulated ports as the limit, and blocks of 8 at 250 Hz, the complete trains were this share of the capacity, in one seed each:

| Ports of | 1.3 times | 2 times | 4 times |
|---|---|---|---|
| Front-ends | 95% | 95% | 91% |
| Builders | 96% | 95% | 89% |
| Storage | 97% | 94% | 93% |

**The model of slow processors had to change.** It charged only for the protocol and for each message. With blocks that left out nearly all of the real work, which goes by bytes, and gave a processor so slow that ticks took most of it. Overloaded builders saved 40% of their capacity there. It now charges for bytes as they arrive. Charging them as they were granted made a storage node sleep for a third of a second at a time, and be taken for silent.

A builder with ample memory then still saved only 60% of its capacity, with two seconds of blocks in its queues. While its loop is saturated, it now takes no more than eight. That came together with the charge on arrival, and I did not measure the two apart.

| Processors of | 1.3 times | 2 times | 4 times |
|---|---|---|---|
| Front-ends | 94% | 90% | **76%** |
| Builders | 98% | 98% | 98% |
| Storage | 96% | 97% | 96% |

Real processes, with four modules at 10 kHz, lost none of 100,000 trains when a builder, a storage node and the leading control node were killed. The slowest took 0.69 s. After a pause of all builders for 3.5 s at 8 kHz, 64 trains of the next 28 ms were not complete. The whole buffer was claimed at once, so that there was nothing to shed for them. After an outage, the oldest block that is unsent now goes instead. Each was one run, at -O1 on a busy machine.

Bunches, the anteroom, the board's windows, partial sweeps, `IndexedMap`, `TrainSet` and lingering writes are gone. Bundles stay for the repair of kilohertz runs of earlier releases, and crowds of verdicts for halls with many sources.

## Not settled

- 40 kHz on 12 cores leaves 17 µs for a module's train in the whole hall, and a front-end alone takes 19. Its loop has no single hot spot. The largest parts are handing on encoded trains, collecting read ones, and applying verdicts that have a result for each train. These would have to work by the group or the block.
- With single triggers in a hall for 40 kHz, a range of 64 cells can have 65,536 verdicts, which stay in the catalog until it is sealed. Ranges must also end by time, or by their number of verdicts.
- With counters and no timestamps, some seeds of `--blocks --triggers` fail, and blocks are not the cause. Of 500 harmless stories of that kind, 5 cost a train with blocks and 5 without. A train took over 0.5 s in 62 with blocks (at most 1.29 s) and in 76 without (1.74 s). It waits to be told from a missed trigger, in `frontend/readout/lags.cpp` and `sources/burst_phase.cpp`. Capping the first wait at 0.35 s left 27 such stories, and would break the promise that a lag of two fifths of `buffer_s` costs nothing.
