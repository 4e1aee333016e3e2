# A thousand trains a second

## The problem

With 1,000 one-image trains a second, the hall took 5 to 7 CPU-s per GB, against 1.1 with long trains. The aim is 2.5.
The pixels are the same, so the rest is paid once for each fragment or piece.

The command is `bench/record --frames 1 --rows 512 --cols 128 --rate 1000 --seconds 4 --warm-up-trains 1000`. The machine, a 32-core
Zen 5 VM, was shared, at a load of 40 to 100, and has no cycle counters. Profiles are `perf record -e cpu-clock` over the timed run,
split by role and thread. Each figure is from one run, and the same program varies by 5% to 25% with the load.

## What was kept

The changes were measured in two batches. Within a batch, each is judged by the thread or the functions that it touches, in CPU-s per GB.

| Change | Where it shows | Before | After |
|---|---|---|---|
| A front-end reads out 16 ms of trains at once, and tends hundreds of fragments less often | Front-ends | 1.34 | 0.85 |
| Pieces linger for 30 ms to share a write | Storage's write threads | 0.86 | 0.53 |
| Crowds of verdicts wait 50 ms for a log entry | Control nodes and etcd | 0.39 | 0.27 |
| A link takes up to 512 KB of small payloads in a turn | The loops of builders and storage | 1.30 | 1.33 |
| Builders ready a bunch's buffers | Builders' compute threads | 0.72 | 0.57 |
| **The first batch** | The hall | **4.99** | **3.87** |
| The trains of a bunch share their correctors, and so measure the packed differences. A finished piece frees its codes | Builders' compute threads | 0.45 | 0.34 |
| A sender keeps its turn across small streams | The loops of builders and storage | 0.92 | 0.76 |
| A front-end is woken once for a group. The change above helps here too | Front-ends' loops | 0.41 | 0.34 |
| A listing reads a small run folder, instead of trying 780 names | Storage's write threads | 0.48 | 0.32 |
| **The second batch** | The hall | **3.02** | **2.47** |

The step from 3.87 to 3.02 is no gain of one change: the load differed, other commits came between, and more buffers were readied.

On a quiet machine of the same kind, with `--seconds 6`, 8e84302 took 6.78, 6.98 and 6.38, and 6241f3b took **3.08**: builders 1.34, storage 0.84,
front-ends 0.67 and control 0.24. That is one run, as the benchmark's time limit cut off the other two. Its p99 was 0.83 s, against 0.28 to 0.35 s before,
and I did not find out why. **So the aim is missed.** An idle machine costs more than a busy one, probably because more messages find their thread asleep.

## What failed

| Option | The hall, against 3.81 |
|---|---|
| Copy payloads under 128 KB into the socket, instead of splicing them | 3.81 |
| Cut buffers of up to 64 KB from huge pages | 3.96 |
| The same, up to 256 KB | 4.03 |

Reading several payloads in a turn gained nothing at first. Grants went by train, so a sender's turn ended after each fragment, and there
was seldom a second payload to read. It was not measured again by itself once senders kept their turn.

## What is left

At 2.47: socket calls in the loops about 0.5; the loops' own maps and allocations about 0.55; the builders' pixels 0.23; a new Huffman code for each
piece 0.06; writing and sealing 0.32; control 0.24. Each fragment and piece still has its own offer, grant, data and acknowledgement. One transfer for a
module's whole bunch would remove most of the first two, and was not built.

A run folder of more than 128 KB, which is a few thousand files, is listed by trying every name as before. So a long run at this rate loses that gain.

## Long trains

No kernel was changed. With AVX-512 a run of 352-frame trains at 2 Hz on 8 builders took 1.06, and the builders' 0.44 was spread thinly:

| Pass | CPU-s per GB |
|---|---|
| Receiving, and sending to storage | 0.16 |
| Huffman codes | 0.09 |
| Unpacking | 0.04 |
| Parity | 0.03 |
| The fragments' checksums | 0.03 |
| Splitting into planes | 0.02 |
| Measuring | 0.02 |
| Gathering signs | 0.01 |
| The pieces' checksums | 0.01 |

Fusing unpacking, splitting and measuring could save at most half of their 0.08, which is 4% of the hall, so it was not built.

On fresh virtual machines, first touches of memory cost more than any of these: seconds for each GB. So a node with a host of its own now readies three
trains, or all of storage's memory, and goes on in the background after 5 s. Before, a second call for buffers of one size had only touched the first call's
again, so parity was never ready.

## For 0.3.1

Profiles are of half a hall (8 modules, 20 builders, 5 storage nodes) on 8 cores of a shared Zen 5, forced to AVX2. Totals there vary by more than any one change, so each
change is judged by its own functions, in ms of CPU for each GB, from one profile before and one after.

| Change | Before | After |
|---|---|---|
| The trains of a bunch share each module's encoder, so a code is made three times a bunch and not for each piece | About 90 | About 10 |
| Parity takes its tables ready-made, and pads the pieces' ragged ends into one product | 6, or 25 with 16 modules | 1 |
| Ledgers are encoded without copying verdicts, messages reserve their room, and claims list no modules | `malloc` and `free`: 325 | 258 |
| Small pieces are copied into their pages past the cache | 70 | 58 to 77: no gain shown |
| A listing seeks twins only of a file that it saw twice | `stat`: 40 | 30 to 38: little gain |
| [The kernels](encoder.md#for-031) | | About 45 less |

A listing now reads a folder of up to 640 KB, since a module's file has 62 possible names. That was not timed, nor was copying less in `share_of_trains`.

On a quiet Zen 3, 2a48821 took 2.79, 2.89, 3.13 and 3.13, and f3bd1d3 took 7.56, 7.65 and 7.25. Release 0.3.0 had taken 3.06 to 3.22 on another such machine, but **the two were not run side by side**.

| Not kept | Measured | Why not |
|---|---|---|
| Lingering for 60 ms, verdicts every 100 ms and readouts of 32 ms, together | 3,157 to 3,138 in all; p50 from 0.17 to 0.23 s | No gain. A bunch already comes in one burst |
| mimalloc, preloaded | The allocator from 325 to 179 | A new dependency of every node, and not enough by itself |
| A larger thread cache in glibc | From 325 to 262 | It can be set only in the environment |
| Buffers of up to 256 KB cut from huge pages | About 140 less, in `vmsplice` and `recvmsg` | A builder's pieces would need about three times the memory |

**The aim of 2.5 is missed.** What is left in that profile: pixels and packing 0.75; the kernel moving payloads 0.5; the loops' own bookkeeping 0.8, of which the allocator is 0.25;
writing and sealing 0.4; control, at half a hall, 0.5. I had expected system calls for offers, grants and acknowledgements to dominate, but they already share packets: all `sendmsg`, `epoll_wait` and
`getsockopt` in the loops are 0.17. One transfer for a bunch would aim at the bookkeeping, and was not built.

## What trains share, after 0.4.0

`T` is `recovery.takeover_s`.

A message, a wake-up or an fsync costs the same for a small train as for a large one, so trains share them:

| When | What is shared |
|---|---|
| Small trains come within `T / 4` of each other | They go to one builder as a *bunch*, of up to 128 MiB |
| A builder has several trains at once | Each module's Huffman codes |
| From 125 trains a second | A front-end handles the trains of 16 ms together |
| From about 135 trains a second | A storage node gathers pieces for up to 30 ms before it writes |
| Many verdicts come at once | A control node commits every 50 ms instead of every 10 ms |

A short fault opens thousands of such trains, and work that grew with them would turn it into a lasting overload. So a node visits a train only when something happens to it or to a peer that it waits for, or a deadline comes.
Of trains that wait for the same thing it watches only the oldest few, and the claims on the rest are renewed ever more seldom.

A builder gets a new bunch only while under two are queued there. Front-ends that are short of room offer the newest bunch first, since the oldest would be shed half way.
