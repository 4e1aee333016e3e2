# The roofline of each hop

## The problem

A rate means little until we know what the links, disks and cores would allow. This file works that out for
each hop, first for the real hall's 10 GbE, and then for the cloud machines on which we can measure.

## The bytes

A train is 16 fragments of 46.1 MB. *Ordinary* frames pack 2.43 to 1 and are stored at 2.30 to 1. *Bright* ones
shrink 1.27 to 1 in both. Noise does not shrink. Parity adds 3 pieces to the 16 with 8 storage nodes, and 1 with 17 or more.

| MB for each train | Ordinary | Bright | Noise |
|---|---|---|---|
| Out of one front-end | 19.0 | 36.3 | 46.1 |
| Into its builder | 304 | 581 | 738 |
| Out of its builder, to 8 storage nodes | 381 | 690 | 877 |
| Into each of those 8 | 47.6 | 86.3 | 110 |
| Out of its builder, to 18 storage nodes | 341 | 618 | 784 |
| Into the busiest of those 18 | 20.1 | 36.3 | 46.1 |

## On 10 GbE

These figures are calculated. With jumbo frames a link carries 1.24 GB/s each way. The table gives the input rate, in GB/s, at
which each hop's links are full. The hall needs 7.38.

| Hop | Ordinary | Bright | Noise |
|---|---|---|---|
| Out of 16 front-ends | 48 | 25 | 20 |
| Into 40 builders | 120 | 63 | 50 |
| Out of 40 builders | 96 | 53 | 42 |
| **Into 8 storage nodes** | **19** | **10.6** | **8.3** |
| Into 7, when one has failed | 16.8 | 9.3 | 7.3 |

So storage's links set the rate, and with noise and a dead storage node they fall just short. Each disk must write
0.48 GB/s of ordinary frames, and 0.86 of bright ones.

One builder's link sets the time that a train takes.

| Seconds | Ordinary | Bright | Noise |
|---|---|---|---|
| To enter the builder | 0.25 | 0.47 | 0.60 |
| To leave it | 0.31 | 0.56 | 0.71 |
| One after the other | 0.55 | 1.03 | 1.30 |
| The aim for p99 | 0.45 | 0.85 | |

**The aims cannot be met unless pieces leave while fragments still arrive.** Parity needs all 16 fragments, so it
leaves last. The floor is then the longer of the time to leave, and the time to enter plus the parity's own time: 0.31 s for
ordinary frames and 0.56 s for bright ones.

## On cloud machines

These figures are from `bench/hosts`, on 4-core AMD EPYC machines whose links are tunnels that use the same cores. The
MTU is 60,000, and an idle round trip takes 1 to 3 ms. Speeds differ from one set of machines to the next.

### One builder

`fan-in` moves 16 packed fragments into one builder, and `fan-out` moves 17 pieces out of it. Nothing else moves. Each cell is the
median of three trains, with cubic and warm connections, on a set of 23 machines.

| Transfers at once | 1 | 2 | 4 | 8 | All |
|---|---|---|---|---|---|
| In: seconds for a train | 3.64 | 1.96 | 1.10 | 0.67 | 0.61 |
| In: Gbit/s | 0.67 | 1.24 | 2.22 | 3.64 | 4.0 |
| In: TCP's round trip, ms | 22 | 21 | 26 | 23 | 47 |
| In: segments sent again, of about 24,000 | 54 | 51 | 56 | 45 | 126 |
| In: the builder's CPU-s per GB moved | 0.51 | 0.44 | 0.33 | 0.29 | 0.27 |
| In: its whole machine's | 6.2 | 5.6 | 4.6 | 3.4 | 2.8 |
| Out: seconds for a train | 4.26 | 2.28 | 1.19 | | 0.42 |

With all 16 at once, two other builders took 0.59 and 0.82 s, and one in the set of 78 machines took 0.74 s.

I expected one flow to be held back by its window, by the congestion control, or by slow start, since a front-end talks to
a given builder only once in 4 s. None of the three matters here:

| Seconds for a train, with this many at once | 1 | 4 | 16 | Round trip with 16, ms |
|---|---|---|---|---|
| As above | 3.64 | 1.10 | 0.61 | 47 |
| BBR | 3.64 | 1.09 | 0.57 | 27 |
| After 4 s idle | 3.83 | 1.22 | 0.64 | 55 |
| Socket buffers of 16 MiB | 4.23 | 1.16 | 0.63 | 50 |
| Of 1 MiB | | 1.18 | 0.60 | 46 |
| Of 256 KiB | | | 0.59 | 13 |

Three things follow for the transport. The path limits one flow, so one sender at a time, which is best on a real switch, is six
times too slow here. A single flow already has ten times the idle round trip and sends about one segment of each fragment twice, so
neither is a sign of a full port. And small buffers cost no speed, but keep the queue short for the small messages that share it.

### The whole hall

In `pattern`, 40 builders take trains from 16 front-ends and send pieces to 18 storage nodes as fast as they can. Each row is one
run of 5 s on the same 78 machines.

| Frames | Transfers at once | Input, GB/s | Gbit/s out of a front-end; into a storage node | Round trip, ms | CPU-s per GB of input: the processes; the machines |
|---|---|---|---|---|---|
| Ordinary | All | 11.5 | 2.4; 2.5 | 163 | 0.61; 6.6 |
| Ordinary | 4 | 10.1 | 2.1; 2.2 | 48 | 0.63; 7.4 |
| Ordinary, not packed | All | 7.7 | 3.9; 1.7 | 111 | 1.07; 11.0 |
| Bright | All | 6.8 | 2.7; 2.7 | 174 | 1.02; 11.2 |

Without packing, the front-ends' links leave 4% to spare at the hall's rate. With it, the limit seems to move to storage, where
both the ordinary and the bright row stop near 2.6 Gbit/s a node. At that speed 8 nodes would carry 5 to 6 GB/s. The disks
write 1.6 to 1.8 GB/s each, which is five times what the links deliver.

## CPU

| Work, in CPU-s per GB of input, for ordinary frames | Floor | From |
|---|---|---|
| Receiving on builders and storage, and sending with a copy | 0.61 | `pattern`, above |
| Subtract, compress and checksum | 0.18 with AVX-512; 0.26 with AVX2 | `bench_codec`: 5.7 and 3.9 GB/s |
| Parity | 0.03 | `bench_codec` |

That is 0.8 before packing and unpacking, and sending without a copy can save a part of the 0.61. The peer takes 2.1 on these
machines, so half of the peer's cost is within reach only if the transport is almost as cheap as plain TCP. The tunnels
cost about ten times what the processes do, and a real network card would not.

## The peer and the released program on the same 78 machines

Each row is one run of 20 s with 18 storage nodes. The peer's front-ends held 20 raw fragments at every rate.

| | Input, GB/s | Complete | p50; slowest, s | CPU-s per GB |
|---|---|---|---|---|
| The peer | 3.69 | 100 of 100 | 2.25; 5.06 | 2.12 |
| | 5.22 | 141 of 141 | 2.18; 5.39 | 2.13 |
| | 6.21 | 166 of 168 | 2.11; 7.46 | 2.10 |
| | 7.38 | 139 of 200 | 2.45; 5.79 | 2.03 |
| f3bd1d3, with 44 frames a train | 0.92 | 200 of 200 | 1.15; 4.92 | 6.63 |

The peer's lossless rate is 68% of what plain TCP carries without packing, so it is no straw man. Twice that rate is 91% of
what plain TCP carries with packing. Both programs had a few trains that were 2 to 3 s slower than the rest, with no fault. I did
not find the cause. Since then `bench/hosts` reports the longest time for which a host stood still.
