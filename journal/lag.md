# Timeouts on links whose queues are deep

## The problem

[On separate machines](full-size-after-encoding-once.md), round trips took 0.2 to 0.8 s under load, and a node had 0.3 s to answer. Builders parked pieces 2,625 times in a minute, front-ends made up to 112 extra attempts, and 9 bright trains lacked the module of a living front-end.

The simulator had shown none of it, since its messages overtook all frames. With `--queue Q`, a message now waits at each of its two ports for the frames there, up to a random part of Q that is mostly small. Paths are then long too, so that 16 senders have a turn at once.

## What to measure

| Way | For | Against |
|---|---|---|
| Time the answers, as builders and front-ends already did by the median | Needs no driver | The tail does the harm. But an estimate of the tail also learns from paused and busy peers, and would slow takeovers on fast links |
| **Ask TCP** | A peer's kernel answers whatever its process does, so this is the network alone. Bulk connections are timed many times a second | Delayed acknowledgements look like 40 ms of queue, so the first 150 ms are left out |

The *lag* of a peer is TCP's mean and four deviations, less that, kept at its peak and halved every 30 s. No peer has less than the median of all, which is how a node's own full link counts.
It is added to the waits of builders for storage and front-ends, of front-ends for builders, of storage for builders, and of nodes and control nodes for each other. On fast links it is zero, and nothing changes.

## What it gains

`simulate_full_hall` with 24 modules, 192 trains and equal links at 80% load. Each row is one seed.

| | Lost; partial | Saved: p50; p99 (W) | Attempts | Parkings | Sent by front-ends; builders |
|---|---|---|---|---|---|
| No queues | 0; 0 | 1.33; 1.44 | 1.00 | 0 | 1.04; 1.17 |
| Q = 0.4 s, before | 2; 0 | 2.80; 7.81 | 2.29 | 1,140 | 1.64; 1.50 |
| With lag in the timeouts | 0; 0 | 1.77; 2.61 | 1.10 | 128 | 1.10; 1.27 |
| And taken off storage's waits | 0; 0 | **1.44; 1.51** | 1.01 | 0 | 1.04; 1.17 |
| Q = 0.8 s, before | 22; 3 | 3.59; 10.55 | 2.48 | 1,518 | 1.91; 1.71 |
| With lag in the timeouts | 0; 0 | 1.82; 2.64 | 1.08 | 124 | 1.08; 1.25 |
| And taken off storage's waits | 0; 0 | **1.56; 2.62** | 1.03 | 33 | 1.05; 1.20 |

The rows "before" already have the change to old trains, below. The full hall, with 300 trains on uneven links at 75% load and Q = 0.4 s, gave 1.43 and 2.02 W, with 1.02 attempts and 437 parkings.

**The second step was not expected.** The coordinator relieved sound nodes whose pieces had waited 60 ms longer than the others'. Some of the "slow storage machines" of the real runs may have been that.

With Q = 0.8 s that still happened, since the lag is taken off but its scatter is not. So a third step widens the coordinator's margin by a part of its own lag. These are p99 in W and parkings, with 200 trains and a buffer of 9 W:

| Part of the lag | Equal links, Q = 0.8 s, three seeds | Uneven links, Q = 0.4 s | All links vary, Q = 0.4 s | Two nodes at a third of their speed, Q = 0.4 s |
|---|---|---|---|---|
| None | 1.88 to 2.75; 18 to 98 | 3.95; 171 | 4.21; 148 | 3.06; 154 |
| **Half** | 1.66 to 1.97; 0 to 17 | 3.46; 64 | 3.33; 80 | 3.17; 121 |
| All | 1.66 to 1.97; 0 to 1 | 3.05; 41 | 2.97; 10 | 4.71; 99 |

The figures for the full hall above are from before that step. With it, at 80% load, Q = 0.8 s and through the loss of two storage nodes, a builder and the coordinator, the full hall saved all 300 trains: p50 1.36, p99 2.63 and the slowest 3.23 W. It took 1.07 attempts and 265 parkings, and was sealed after 3.2 W.

| Also tried, with Q = 0.4 s | p50; p99 (W) | Why not |
|---|---|---|
| Widen the coordinator's margins by its own lag, in place of the second step | 2.15; 3.13 | Its links are idle, so it learns of the queues late |
| Widen them by four times that, and cut the builders' credit from 340 to 100 ms | 1.38; 2.80 | Grants that wait behind a builder's pieces then starve its intake |
| Both steps, and let storage's credit grow to 940 ms | 1.45; 1.67 | No gain, and longer queues |

## An old train lost its modules too easily

Two limits went by the attempt's age. Once it was older than `buffer_s`, a silence of 0.9 s cost a module, and after 10 s more, a link that was reset cost it at once. Bright trains took 14 s to enter, so both applied to most of them.
The first now goes by the length of the silence, and the second by the time since the front-end was asked again. Which of them struck on the real machines is not known.

## Why a train needed 2 W to enter

**The simulator does not show it.** With every link varying by a factor of two, at 80% load, a train entered in 1.01 W, and 1.47 W at p99, which is what a builder at two thirds of the speed needs. With queues as well it was 0.95 and 2.90 W. So serving the oldest train first has nothing to gain for the typical one, and was not built.

W was timed on a builder that only received. In the real runs, one took in 1.3 to 1.8 Gbit/s while it sent a little more, and the sum is near the 2.8 Gbit/s of that timing. Those links are tunnels that use the machine's cores for both directions.
So my guess is that a builder's two directions share one limit there, which makes the floor about 2 W. Timing plain TCP into a builder that sends as much would settle it.

## What stands in the way

- Lag is learnt from the queues, so the first trains of a hall that has been idle for minutes meet them unwarned.
- A takeover on such links is later by the lag.
- Behind a port whose queue takes 3 s, builders still miss their aim (`test_builders_with_very_slow_links_save_nine_tenths_of_what_those_carry`). In two runs each, they saved 33 trains, and 19 or 22 with a fixed buffer, where 36 are due. Hardly any was taken for silent any more: the trains were shed.
