# Credits

## The problem

Two things can overflow: a builder's memory, and the switch queue in front of its port. Sixteen
senders of 46 MB start within a millisecond, and the queue holds 256 KB.

## What others do

flesnet and ALICE count a builder's free memory and leave the port to the network. Homa
(`protocol.md`, "Grants and overcommitment") grants bytes, and warns that granting to one sender at
a time can leave the link 40% idle, because a sender may be busy with someone else. Our senders
always are: each front-end serves about seven builders at once.

## The design

**Memory.** A builder reserves a whole train at its worst-case size, with the parity that one more
lost storage node would need, before it claims. A storage node reserves a piece before it grants
any of it. A reservation is tied to the lifetime of the attempt or the buffer, so there is no
counter to return and none to leak.

**Bytes.** One `GrantScheduler` serves builders, storage nodes and clients. The window is three
quarters of `port_queue_kib`, in grants of an eighth, so six senders are in flight.

| Question | Options | Choice |
|---|---|---|
| Who gets the next grant? | Strict rotation: a slow sender returns its grants late, so in time it holds the whole window. Or whoever owes least | Whoever owes least |
| What about a sender that never answers? | Wait for its link to break, about 3 s. Or write its bytes off | Written off after 100 ms. It gets nothing more until it pays |
| Cumulative offsets, or ranges? | The same on an ordered link | Ranges within a stream that belongs to one link. After a break the receiver asks again from what it has |
| Between processes on one machine? | The same 32 KB grants: 230,000 a second at the hall rate, to protect a port that is not there | 4 MiB grants in a 32 MiB window ([full-rate.md](full-rate.md)). One-machine CPU figures therefore flatter a hall with small switch queues |

## Bytes on the wire

A window of 192 KiB lasts 5 ms on the [scale model's](separate-machines.md) links, whose round trip is
2 ms or more before any queueing. At 10 Gbit/s it lasts 0.16 ms, so a real hall has the same problem.

| Option | |
|---|---|
| A larger `port_queue_kib` | It was 0.1 to 0.15 s quicker, but overfills a real 256 KiB queue at the start of each train |
| Add rate × round trip to the window | A receiver that wakes grants the whole window at once, and overfills it too |
| **Add it, and pace the extra grants** | `PortGauge` models the queue, drained at 1.25 times the rate that it has seen |

The gauge takes the least round trip, less one grant, so a short link gets nothing extra. In the unit
test's port, with a round trip of 10 ms, it uses over 95% of the link and stays within the queue, also
when the receiver stalls. `bench/incast` still dropped nothing. Senders that all stall and wake together
could still overfill the queue, so the beam gets at most two queues extra; that case was not measured.

Measurements on a capped port are in [incast.md](incast.md).
