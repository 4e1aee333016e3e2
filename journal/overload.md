# Overload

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

## What is left

The share of capacity falls as builders get slower: 95% with 4 or 6 of them, 90% with 8, 81% with 12.
With 24 builders that each need 3 s for a train, the simulated hall saves 54% of what their ports
add up to. It pulls 98%, and the loss is on the second hop: four storage nodes have six grants each
for 24 slow senders, so a third of the senders are idle at any time, as Homa's notes predict, and
storage's memory holds half of the pieces that are under way. Smaller grants for slow senders
([patch](alternatives/small-grants.patch)) with ten times the storage memory gave 76%, at several
times the messages, and were not kept. A hall whose builders' links are all five times too slow is
misconfigured rather than overloaded, but it is a miss.
