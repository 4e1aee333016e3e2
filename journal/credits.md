# Credits

The first two thirds of this page describe the scheme of 0.1.0, with grants of 32 KB. [The kernel's window](#the-kernels-window)
replaced it.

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

## The kernel's window

### How we knew

On 67 separate machines the small grants held 0.92 GB/s, an eighth of the hall's rate, and used 40% of an emulated 10 Gbit/s port.
The same code carried 3.69 GB/s with `port_queue_kib = 8192`. So the limit was the scheme: every 32 KB needed two threads to wake.

The two places that matter want opposite things ([roofline.md](roofline.md)):

| | A shallow switch port | Cloud machines |
|---|---|---|
| Shortest round trip | 0.07 ms | 1 to 2 ms, and 20 to 160 ms under load |
| One flow | Fills the port | 0.67 Gbit/s, a sixth of the port |
| 16 flows | Overflow it | Are needed: a packed train takes 3.64, 1.10 and 0.61 s with 1, 4 and 16 |
| Retransmissions | Mean overflow | About one a fragment at any load, and mean nothing |

### Options

| Option | What happened |
|---|---|
| One sender at a time, in grants of megabytes | The design's proposal, and the first thing built. In a spike it had dropped almost nothing. With real nodes it dropped 0.12% and used 80% of the port on the busy work machine. A trace showed losses in half of all 20 ms samples *with one sender*: TCP's window grows past the queue, and any stall of the port then overflows it |
| More senders while the intake rises, fewer when it does not | Failed in the simulator. When front-ends are the limit, all builders queue at module 0, each sees a low but steady intake, takes that for its port's limit, and stays at one sender. 26 of 600 trains were saved. A receiver cannot tell a full port from a busy sender by its intake alone |
| Four senders, each paced at 24% with `SO_MAX_PACING_RATE` | Few drops, but the kernel's timer never catches up on lost time. It also needs the port's speed, which this trial was simply told |
| **Two senders that share a TCP window of one queue** (`TCP_WINDOW_CLAMP`) | The old guarantee, that what is in flight fits the queue, but kept by the kernel as acknowledgements come. Grants then only hand out turns. Chosen |

The losers are in [senders-and-pacing.patch](alternatives/builders/senders-and-pacing.patch). `bench/incast --port builder-10g`, 20 bright
trains of 738 MB, on three 8-core cloud machines. Those are too small for the rig, so compare the rows and not their level:

| | Link used | Dropped | TCP timeouts |
|---|---|---|---|
| One at a time | 50%, 73%, 71% | 0.22%, 0.11%, 0.11% | 0, 0, 0 |
| Four, paced | 61%, 66%, 68% | 0.030%, 0.029%, 0.010% | 0, 1, 0 |
| Two, sharing a window | 61%, 89%, 85% | 0.003%, 0.001%, 0.002% | 0, 0, 0 |

Fixed windows on the work machine at a load of 30, six trains each. The first train, which touches new memory, is left out of the range:

| Senders × window | Link used | Dropped | TCP timeouts |
|---|---|---|---|
| 1 × 220 KiB | 78% to 89% | 0.0002% | 0 |
| **2 × 120 KiB** | 82% to 98% | 0.003% | 0 |
| 2 × 160 KiB | 84% to 96% | 0.14% | 1 |
| 3 × 100 KiB | 84% to 96% | 0.04% | 2 |

The second sender hides the change of turn. A total just over the queue is enough to bring timeouts back.

### What went wrong on the way

- **The kernel lifts the clamp** whenever it grows a receive buffer, and it kept growing them to 19 MB, because its estimate of the
  round trip is poor on a connection that is mostly idle. `SO_RCVBUF` would stop that, but is capped at 208 KiB on a stock machine.
  Setting a large `SO_RCVLOWAT` once makes the kernel grow the buffer, and `SO_BUF_LOCK` then keeps it there.
- **Growing the window costs about 40 packets a try** on a shallow port, since the larger share stays advertised on idle connections.
  So the wait after a loss starts at 5 s of sending and grows fourfold. The 1 Gbit/s rig, whose runs are short, now drops 0.05% to 0.3%
  where small grants dropped nothing.
- **The last flows of a train starved themselves.** Credit was the intake times a few round trips, split among 16 senders. With two
  left, each round trip granted less than the one before had carried. A model port with one slow flow was 10% used, and is 42% with the
  credit split among those that are sending, which is all that flow allows.
- **A floor of one queue for each sender's credit** made the simulator's overloaded front-ends serve everybody too coarsely. A quarter
  of that mended 13 of 16 failing cases.
- **One overflow shows at every sender**, and at first cut the window once for each.
- **BBR on cloud machines** was tried once and lost trains, but plain TCP on those machines fell from 11 to 3 GB/s in the same
  minutes, so that says nothing. Cubic stays.

### Beside it

| Change | Why | Its own gain |
|---|---|---|
| A second connection for the beam's bytes | A claim or an offer could wait behind 16 MB. Messages may now overtake data, so a receiver takes from any message just the part that continues its stream | Not measured alone |
| `SO_RCVLOWAT` at the rest of a payload | One wake-up for a payload, and not one for each packet | Not measured alone |
| Parity made while the pieces grow | It began after the last frame, and then left through one flow of 80 MB/s | The quickest train on cloud machines went from 0.9 s to 0.7 s, on different machines. It is nothing where modules arrive one after another |
| Eight modules' constants loaded at once | Each builder fetched them one by one | Not measured alone. Most of a dark run's minute turned out to be page faults on the storage nodes |

### On cloud machines

The whole hall on 78 machines, with 738 MB trains, one run each. The losers ran on the code of 21abcbc, which still met page faults
that the chosen scheme's run did not, so the paced row is a little unfair.

| | Input | Complete | To saved: p50, p99 (s) |
|---|---|---|---|
| One sender at a time | 2.21 GB/s, as more was hopeless | 30 of 30 | 4.07, 5.18 |
| Four, each paced at 300 MB/s, which no flow there reaches | 7.38 | 100 of 100 | 1.31, 2.89 |
| Sixteen, as chosen for long paths | 7.38 | 200 of 200 | 1.08, 1.96 |

### Known weak spots

A model that had not written the code found these with the unit test's port. None has been seen on a network.

- A path that was once shorter than 0.5 ms keeps its window. If its round trip grows to 15 ms, the next train uses 54% of the port.
- On a long path nothing guards the queue any more, so a receiver that wakes from a stall can overfill it. Small grants prevented that.
- When a train begins, all 16 senders get the share of two. That is 340 ms of a slow port granted at once, so an older train that
  turns up then waits longer than it should.
- Repair takes the second turn beside the beam's last sender, which made that train 7% later.

### One wait after a loss

`builder-10g` dropped 0.011% of its packets in ten bursts. The window is tried at a larger size until a packet is lost, and it was tried again after 5 s of sending, then 20 s, then 80 s.
A port that is far from full grows its window anyway, so there is now only the last. A single try still costs about 70 packets, which is 0.008% of ten bursts and 0.1% of the 1 Gbit/s rigs' short runs.
The gain is small beside the noise: just before the change one run dropped 0.0076%, with one TCP timeout, and after it two dropped 0.0083% and 0.0067%, with none.

### The scale model's slowest trains

With no fault, about one train in twenty took 0.47 s instead of 0.35, and p99 missed its aim. Each had entered its builder on time, and lost 0.12 s on the way to storage.
The rig gave each host's *own* outgoing queue the switch's 256 KiB. A builder sends to eight storage nodes at once, and dropped 1,624 packets there in one run. TCP counted no timeout.
Linux queues 1,000 packets or more for a card, and `bench/incast` already modelled that.

| A host's own queue | Dropped there | p50; p99; slowest (s) |
|---|---|---|
| 256 KiB | 1,624 | 0.35; 0.52; 0.53 |
| 8 MiB | 0 | 0.35; 0.38; 0.38, and 0.35; 0.37; 0.42 |

So this gain is the model's and not the program's. `bench/scale model --sender-queue-kib 256` gives the old one, which the tests and the other benchmarks keep.

Bright frames did not gain: their p99 was 0.99 s with 8 MiB and 0.84 s with 256 KiB, in one run each. A builder's grants may wait behind its own pieces in the longer queue, but the machine's load was not ruled out.

## The window and the turns in full, after 0.4.0

The window starts just under `port_queue_kib`, shared by two senders, so it cannot overflow the queue. While it is used up and no packet is lost, it
grows, and so does the number of senders, up to 16. A loss halves it. It then stays so for over a minute of sending, unless the port is left far from full.
A sender's share always holds four whole packets, because TCP stalls when a packet does not fit its window.

Messages wait in the switch's queue too. So a builder whose port has become very slow grants only about 80 ms of data at a time.

Where the shortest round trip is 0.5 ms or more, as between cloud machines, there is no window, and 16 senders go at once.

Turns go to the oldest train, and then to the lowest module. Repair gets a turn only within [its budget](../docs/architecture/storage.md#background-work). A sender that is silent for about 0.1 s loses its turn.
Pieces that are read from storage go by the second in which they were offered, and then by train, so none waits for ever. While others' bytes arrive, a storage node that waits gets an empty grant twice a second, and keeps its offers open.
