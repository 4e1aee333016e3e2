# The buffer is sized in bytes

## The problem

A front-end's buffer was a time, `buffer_s`, with a default fitted to one run. On separate machines, bright frames at 3.5 Hz got 14 fragments of room, or 0.65 GB of a machine's 16.
That lasted less than W, the time that a train needs to enter a builder, so 39% of the trains were shed on links that were half idle.
`buffer_s` could not simply be raised, since it is also how long everybody waits for a late module.

## What was built

`buffer_s` keeps its timeouts, and is the least that a buffer holds. `BufferSize` gives the room:

- **Three whole trains' bytes**, for an attempt, a second one and a margin. A front-end cannot send faster than its link, so this is 3 W of beam or more wherever builders' links are as fast.
- **Three times the measured W** where they are slower. An overload makes W seem ever longer, so this stops at three fragments for each builder.
- **Within half of the machine**, shared by its front-ends, or a quarter beside builders or storage. `buffer_gb` overrides all this.

Only `buffer_s` of it is touched at the start.

## Which times follow what

A larger buffer must not make the hall slower to react. With 56 modules on fast links, the room lasts 17 s or more and W is under 1 s.

| Time | Follows |
|---|---|
| When an attempt is late, how long a race waits, and how long an overflow is remembered | The *horizon*: 3 W, but at least `buffer_s` and at most the room |
| When a copy is due, and when a front-end is pressed | The room |
| How long a train may queue for a builder | The room, but no more than half of `patience_s` |
| When a builder stops streaming because it is behind | 2 W, but at least half of `buffer_s` |
| How long an attempt waits for a silent front-end | `buffer_s`, plus as much as W exceeds a third of that |
| Waiting for packets and triggers | `buffer_s` |

## What it gains

In the simulator, 12 modules on links that need twice `buffer_s` for a train lose nothing, also when a builder dies.
When nine builders in ten turn slow at once, the default hall loses trains with a fixed buffer of 2 s, and none with the default (five seeds).

## What it does not cure

**The guess was that very slow builders only lack buffer.** They do not.

| Case | Fixed buffer | Growing buffer | The aim |
|---|---|---|---|
| Simulator: 24 builders at 150% load, W = 3.6 s | 35% to 51% of capacity | 40% and 59%, with two ways of measuring W | 90% |
| Real processes: 6 builders on links of 87 kB/s, W = 3 s | 25% to 40%, as measured earlier | 68% to 70%, three runs | 90% |

In the first, the likely limit is the one that [overload](overload.md#what-is-left) found: slow senders sit on storage's few grants.
In the second, the logs show messages that wait for seconds in the port's queue, so that builders are taken for silent.
