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

Measurements on a capped port are in [incast.md](incast.md).
