# Work that does not grow with the backlog

## The problem

A stress test of 0.4.0 ran one-image trains at 2 kHz, with cores to spare. A dead front-end left about 1,700 of 16,000 trains saved. After a stall of storage
for 3 s the hall never recovered, and a control outage of 30 s cost about 10,000 trains.

Each fault opens thousands of trains. A builder walked them four times for each offer, and a front-end for each readout, tick, report and catalog command. Once offers came
faster than they were handled, the builder seemed silent, and every front-end offered every train again.

## The design

The rules for takeovers, races and copies were tuned at 10 Hz, and most depend on the pace of the whole hall as well as on the train. So a train has no exact next deadline. Three things replace the walks:

| | Builder (`OpenAttempts`) | Front-end (`FragmentIndex`) |
|---|---|---|
| Sums and sets, updated when a train changes | Backlog, memory, copies, who waits for which module | Victims, load, claims by builder, the report's spans |
| A deadline queue, for what depends on the train alone | Timeouts and renewals | Leases, offers, patience |
| Lines, for what depends on the hall. It strikes the oldest first, so a line is served from its head for as long as that changes something | Assembling, storing, overdue | One for each `Plight` |

A peer that fails or returns wakes the trains that it concerns, once. A head is only 8 or 16 trains long, so the simulator's seeds at 10 Hz use the queues too.

Claims were work of the same kind: each waiting train was claimed at each front-end 13 times a second. Behind the head, the gap now triples each time. A partial attempt used to
learn that it was outbid only by claiming, so front-ends now tell it unasked.

## How it is tested

`tests/work` compiles the files that keep state for each train with `-fsanitize-coverage=trace-pc`, and counts basic blocks in the simulator. Counters placed by hand would count only the walks that
their author knew of, and CPU time does not repeat. Blocks for each train, with clang:

| Fault | Compared | Front-ends | Builders | Storage |
|---|---|---|---|---|
| A front-end dead for 3 s | 500 Hz; 2 kHz | 11,264; 11,619 | 15,188; 16,468 | 2,911; 3,507 |
| One paused for 3 s | The same | 11,299; 13,372 | 16,869; 20,913 | 3,505; 4,008 |
| Storage stalled for 3 s | The same | 16,282; 17,086 | 24,103; 27,115 | 11,005; 10,623 |
| Storage stalled, at 500 Hz | 8 s; 32 s | 19,962; 25,573 | 28,580; 34,658 | 12,920; 9,880 |
| Control stalled, at 500 Hz | 8 s; 32 s | 8,982; 9,885 | 7,095; 7,144 | 3,358; 3,345 |

What growth is left fits deeper trees, and one more claim for each tripling of a wait. With gaps that grew by only half, and the front-end's first index, the long stall cost 39,374 and 46,872.

## A front-end that stays dead

Trains waited `buffer_s + T` for it, which outlasts the healthy buffers, so each got a copy.

| Option | Why not |
|---|---|
| Count a piece on storage as the second copy | A builder's death would then need adoption, which loses the results. Runs that keep hits store nothing until all modules are in |
| Do not wait if the link is down | A front-end that is cut off from one builder would lose its module |
| **Wait a third of `buffer_s`, once the link has been down for `buffer_s + T` and no control node hears it** | Chosen. One that comes back later than that fills in only the last third of a buffer's trains, where it could fill in all |

The first two were not built.

## What still grows

- `GrantScheduler::grant` visits each sender that has streams, for each message.
- A `tune`, a new storage table, and a link of a front-end or storage node that breaks each visit a builder's attempts once.
- With recorded devices, `ReadingsWriter` visits every run in each tick, and so do the archive's plans. A run's start visits every run once.

## The count of open trains

An independent check paused all storage for 20 s at 2 kHz, with three builders. In three tries 7,564, 9,902 and 9,465 trains were lost, while each builder used 0.25 of its 16 GB.
Builders refused trains beyond a fixed 20,000. The limit cannot simply go, since an attempt's own state is not in the memory that it reserves. It is now one train for each 128 KiB of the builder's memory, or 122,000 by default, and never under 20,000.

`ManyFastTrains.WaitForStalledStorageWhileBuildersHaveMemory` pauses storage for 16 s with two builders. Of 32,000 trains, 24,150 were complete before, and all are now. It takes 42 CPU-seconds at -O1, so it has one seed.
Not tried: letting second copies give up their places, as they give up their memory. That would at most double the time.

## A jump of the IDs that looked like a livelock

`simulate --triggers --seeds 5994` took over 300 CPU-seconds. Its IDs jump by 100,000, with 8 trains in a file, so 12,500 ranges must be called lost and sealed. The trace showed a steady 10,000 verdicts in each simulated second.
`Surveyor::finish_answered` was suspected, but it was only the caller of the first of two walks:

| Walk | Share of the profile | Now | The seed then takes, at `-O1` |
|---|---|---|---|
| `speakers_for` visited all earlier verdicts for each range | 73% | It does so only for a folder that is newer than the train and does not know the run | 106 s |
| Each tick of `Reconciler` visited all unsealed ranges | 61% | It stops at the first | 31 s |

Each scan of `Placer` still visits all unsettled ranges. Only the first walk has a test: with jumps of 2,500 and 10,000, the second added just 20% to the counted blocks of a train.

## A catalog of 100,000 runs

The aim is that a start, a train and a restart cost at most twice what they do with ten runs. **All three miss it**, a train narrowly. Only the catalog's part was measured, not a whole hall:
the commands of one simulated run of ten trains were applied again and again, each run until it was sealed. Figures are CPU time with clang at -O1 on a busy machine, as medians of 9 (3 for snapshots), in two trials.

| | 10 runs | 100,000 runs |
|---|---|---|
| A start: its settings, its estimate of size, and its command | 13, 11 µs | 132, 153 µs |
| That estimate, if no earlier run is of its kind | 1 µs | 26, 22 ms |
| A train's verdict | 3.8, 2.7 µs | 7.6, 7.1 µs |
| A restart: writing the snapshot | 47, 43 µs | 0.54, 0.41 s |
| A restart: reading it | 54, 81 µs | 0.60, 0.74 s |
| The snapshot | 11 kB | 58 MB |

The small catalog had 19 runs by its snapshot. The walk that is left in a start is `expected_train_bytes`, but the snapshot costs far more. An index cannot mend that: finished runs would have to leave the catalog that every node mirrors.
