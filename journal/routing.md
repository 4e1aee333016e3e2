# Routing and takeover

## The problem

Sixteen front-ends must send one train to one builder with no master between them, and must move on
within about 0.3 s when that builder is dead, paused, slow or cut off. They will disagree about who
is alive, and overload looks just like slowness.

## What others do

flesnet's manager picks the first builder with room from ID mod N, and ALICE's scheduler picks by
free memory. Both put one process on the path of every time slice. LCLS-II and odin-data use a bare
modulo and push, so a dead builder's share is lost.

## The design

`candidate(train, builders, rank)` is the owner, `train mod N` [times a stride](slow-builders.md), and then a rotation that starts
one further on for each of that owner's trains. A dead builder's share lands evenly on the rest.

A front-end only *offers*. The builder that accepts *claims* the train at all front-ends and pulls
from all of them, so a difference of views gives two whole attempts and never two halves.

| Question | Options | Choice |
|---|---|---|
| How does a front-end know that a builder is alive? | Heartbeats between all pairs: 640 pairs at 10 Hz each way is 12,800 messages a second when idle, and 205,000 for 64 by 160. Or claims that are renewed only while a train is open | Claims. An idle hall sends nothing on the data links |
| Who skips a stuck builder? | Each front-end, from its own view; views differ, so trains get two attempts. Or the builder, by declining | The builder. It gives all 16 the same answer |
| How does a builder know that it, and not all storage, is at fault? | It cannot | It never drops what it holds. It says "stuck" and declines new trains; after three declines the front-end insists. In a hall-wide stall everybody declines and then everybody accepts |
| How are takeovers limited? | Tokens per second, which either starve one builder's 20 trains or let a storm through. Or a count of *builders* that are late | Builders: at most 1 + N/16. Silence for three takeover delays lapses a claim whatever the count |
| When may a builder commit 15 of 16? | After a second builder has also failed to reach the front-end, which doubles all traffic while a front-end is dead. Or after `buffer_s`, unless outbid | The second. A front-end that is cut off from one builder offers to the next by itself, and the other front-ends then tell the first builder that a rival has more modules |

## Shedding

If each front-end dropped its own oldest fragment under overload, nearly every train would be
partial. So one front-end's overflow sheds the whole train, but only if most front-ends say that
they are short of room. One slow or paused front-end costs only its own module.

## A node's own pause

A node that wakes from a pause sees all its timers expired before it has read its sockets, and
would declare every peer dead. Timeouts therefore run on `AwakeClock`, which advances by at most
100 ms between two readings.

## The choice in full, after 0.4.0

`T` is `recovery.takeover_s`.

The front-ends have no time to discuss it. So module 0's chooses, and the builder's claim tells the others. If no claim has come after `T / 4`, or longer on slow links, they choose too, by the same rule.

Builders take turns. A train's *owner* is builder `train × stride mod builders`. The stride is the first number from `3 × builders / 8` that shares no factor with `builders`, so successive trains avoid neighbours in a rack.
Each builder also sends a *quote*: its time to take in a train, its backlog, and whether it has memory left.

1. Consider the builders that are idle, or would have the train in before it leaves the buffer.
2. Keep those that would finish within `T` of the quickest.
3. Take the owner, or else the next in an order that all front-ends share. If there is none, the fragments wait, oldest first.

A builder's time leaves out its waits for slow or silent front-ends. After 10 s without a train it is assumed to be quick, so that it gets measured again. Front-ends that are short of room prefer measured builders.
