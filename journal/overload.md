# Overload

The dispatch rules on this page have since been replaced by [promised finish times](promised-finish-times.md).

## The problem

At 150% of capacity the hall should save 90% of capacity. The first version saved 31% with
front-end links capped, 40% with builder links and 72% with storage links
(`tests/system/test_overload.py`, small profile). No train was partial, so the shedding rule was
sound, but most bytes went to trains that were later shed. At the hall's size the same version
reached 97% and 95%: the collapse needs a queueing delay near the takeover delay.

## Steps

Share of capacity saved. Figures in brackets are from 20 s runs, which lose about 10 points to
filling the pipeline.

| Change | Front-end | Builder | Storage |
|---|---|---|---|
| First version | 31% | 40% | 72% |
| Never evict a claimed fragment; pull nothing until every front-end has said that it keeps the train | 85% | 77% | 90% |
| Write grants off only if the port was idle or has turned over; an offer in flight pins its fragment | (88%) | (79%) | (97%) |
| The later of two builders stands down | 90.5%, 92% and 97%, in some order | | |
| Offer to the least loaded builder; park only if other storage nodes are on time (simulator) | 97% | 94-96% | 95% |

## Wrong guesses

- **A 100 ms write-off is long.** On a slow port the queue takes longer than that to drain, so all
  senders were written off in turn, the window grew, and the port dropped 97 packets in 20 s.
- **A builder gives all front-ends the same answer.** Not when it is full at one offer and has room
  at the next. About one train in eight got two attempts.
- **Abandoning a train ends it.** A front-end answered the claim with an offer, the offer started a
  new attempt, and that claimed again at every front-end. The simulator never got past that
  instant. An offer that answers a claim now starts nothing.
- **A storage node that finishes last is slow.** When the builder's own link is the limit, the node
  with two pieces always finishes last, and parking them only added bytes.

## At the hall's node counts

With 40 builders and 8 capped storage links the hall saved 78%, though `tc` showed every link 100%
busy and no train was built twice.

| Cause | How it showed | Change | Before, after |
|---|---|---|---|
| A train's builder is its ID mod 40 and its first parity node its ID mod 8, so each builder always has 3 pieces on the same three nodes and 2 on the rest. Equal shares for each sender let five nodes run ahead, with trains that the other three were far from finishing | A steady 81%, near 19/24. The simulator had hidden it with a small storage memory, which admits the oldest train first | Among builders, a storage node grants the oldest train first. They pool only their own turns, so repair keeps its share | 75%, 97% (simulator) |
| With ample builder memory the queue grows until it is `patience_s` long, after about 135 s. Each train is then given up just as its turn comes | Suspected from the first change, and then seen in a simulated overload of 300 s | Patience counts only while storage takes none of the builder's trains, or passes this one over | 42% over 300 s before. `OfStoragePortsWastesNoBytesWhenMemoryIsAmple` now holds 90% |

Changing the rotation of parity would also have cured the first, but stored runs depend on the layout.

When the builders' CPU is the limit (40 builders pinned to one core, `photons`, 40 Hz for 60 s), the
core was 99% busy, 1,255 of 2,400 trains were complete, none was partial, and 98% of the bytes pulled
belonged to saved trains. That run gives no share of capacity: on a shared machine the cost of a train
varied from 37 to 53 ms between runs. Builders began 5,685 attempts, of which most stood down at once.

## One slow front-end

A front-end that alone falls behind evicted its oldest fragment, so that a pause would leave a single gap. If its link
is too slow, the oldest is always the one that is nearly sent. Every test had slowed all front-ends, or none.

Share of that link's capacity that ended in saved trains. Over 100% is the buffer draining after the run.

| Change | Simulator: 105%, 150% and 400% of capacity | Real processes at 150%: small; hall |
|---|---|---|
| Evict the oldest | 36%, 9%, 13% | 17% (hall) |
| Spare fragments that are being pulled, once overflows have lasted 1 s | 85%, 99%, 103% | |
| The same, once the buffer has been nearly full for 1 s | 102%, 100%, 106% | 83%; 102% |
| The same, unless a readout was late in the last second; and offer to the owner | 102%, 88%, 94% | 88% to 91% |
| **Instead of offering, wait 0.3 s for the claim that the others' offers bring** | 102%, 103%, 107% | 107% |

The first two ways of telling a slow link from a pause guessed at it from the buffer, and each guess started again
whenever the buffer had a good moment. The digitizer knows, since only a pause makes its readouts late. The last row's
waste was second attempts: the slow front-end's offers arrived a second late, and at other builders than the rest had chosen.

Sparing pulled fragments after a pause too would cost 2, 4 and 9 trains for pauses of 1.5, 1.7 and 1.9 s on capped links,
against 5, 8 and 11, but scattered among trains that came after it. The single gap was kept.

## When the readouts fall behind

The search for the highest rate starved whole halls of CPU, and 90 of 128 trains came out partial. The buffers were
empty, so no front-end was pressed: it was the readouts that lagged, and each front-end skipped other trains.

| Rule | Simulator, 16 modules at 150%: complete / partial of 600 | A hall on two cores at 60 Hz |
|---|---|---|
| Skip to the oldest train that the detector still has | 39 / 561 | 117 / 408 |
| A late readout counts as pressed; on falling off, skip to a multiple of half a buffer | 136 to 178 / 0 to 8 | |
| **Once most are pressed and one falls off, skip at each multiple of the buffer, by the clock** | 386 to 392 / 0 | 176 / 0 |

Capacity in the simulator is 400. The second rule looked shared, but the moment of falling off depends on each
front-end's past, so small differences grew. Skipping begins only after a real loss, so a short stall of the
whole hall still costs nothing.

## What is left

The share of capacity falls as the builders' own links get slower.

| Builders, at the same total capacity | 4 | 6 | 8 | 12 | 16 | 24 |
|---|---|---|---|---|---|---|
| Seconds for a train to enter one | 0.6 | 0.9 | 1.2 | 1.8 | 2.4 | 3.6 |
| Simulator | 96% | 95% | 90% | 72% | 64% | 51% |
| with a third of the builder's window | | | 89% | 74% | 64% | 46% |
| with four times storage's window | | | 94% | 91% | 84% | 68% |
| Real processes, 4 modules of 352 × 64 × 32, before the two changes above | | | 95% | 66% | 55% | |

The guess that storage's grants wait in the builder's full port was wrong, as the second simulated row
shows. The loss is on the second hop: each storage node has six grants, a slow sender sits on one for a
long time, and other senders are idle meanwhile, as Homa's notes predict. A larger window is safe only
while the senders stay slow, and would overfill the port when they recover. Smaller grants for slow
senders ([patch](alternatives/builders/small-grants.patch)) with ten times the storage memory gave 76% with 24
builders, at several times the messages, and were not kept.

The same thing makes [a few slow builders](slow-builders.md) cost more than their share. With five of 16 at a quarter of
their speed, the simulator lost 154 of 600; with 16 times storage's window it lost none. Smaller grants need a way to tell a slow sender from
a busy machine. The patch's 30 ms does that only on a scale model, since a real 1 Gbit/s sender answers within 2 ms.

With 40 builders a train would need 6 s. Twenty slots that are each held for 6 s pass 3.3 trains a
second, half of what the links add up to, so there the buffer is the limit. It is a miss for builders
whose links are two to three times slower than the hall's.

## Refusing a start

At the hall's size, a start was accepted in the middle of a storage overload. It was refused only while
front-ends overflowed, and 40 builders can hold minutes of backlog before they do. The small profile hid
that. A start is now also refused while most builders have waited over 3 s with the last run's trains.

## A short queue at a very slow port

`test_150_percent_of_capacity_for_60_s[builder]` saved 89.8%, 90.5% and 91.5% of capacity, against a limit of 90%. The builders' links were always full.
But each builder kept a whole queue of 240 KiB granted, which its link of 0.6 MB/s needs 0.4 s to pass. Every offer, answer and storage grant waited that long.
So a train took 0.6 to 1.6 s to be stored after it had entered, front-ends raced builders on stale quotes, and the port dropped 1.3% of its packets.

| Credit | Saved in 30 s | Saved in 60 s | From entering to stored (s) | Packets dropped |
|---|---|---|---|---|
| A queue's worth | 85.5% | 89.8% to 91.5% | 0.6 to 1.6 | 1.3% |
| Every receiver grants 100 ms of its intake | 90.0% | | 0.6 to 1.9 | None to speak of |
| Only builders do: 100 ms; 50 ms | 91.5%; 92.0% | | 0.3 to 0.4 | |
| **Only builders do: 80 ms** | | 93.0%, three times | 0.2 to 0.3 | None |

Storage must not do it. Its grants wait in the builder's port, so a smaller credit lowers its intake, which lowers its credit again.

What is left is close to the limit. Claims, grants and acknowledgements take about 4% of so small a link, and the trains that are under way at the end are about 2%.

**A wrong guess** was that the abandoned attempts were the waste. There are still about 200 in 600. Nearly all of those that were read ended within 0.1 s, at the
first answer of a front-end that had shed the train, while older trains had the link.

With 16 senders the least grants still add up to 0.3 s of such a link. Smaller ones would spend a tenth of it on headers.
