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
