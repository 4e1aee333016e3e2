# Repair beside a run

## The problem

A refill beside a run used 15% to 19% of the bandwidth that the run left. The aim was 70%, with the run's p99 up by under 25%. **It is met only in part.** [yielding.md](yielding.md) has the earlier tries.

## How it was measured

All halls have 16 modules on 8 storage nodes. `alternatives/storage/repair_speed_sweep.cpp` runs in the simulator. In *bursts*, only storage links are capped, as in `bench/scale`, so a train's pieces come at once and leave gaps.
In *smooth*, builders' links are capped too, so pieces trickle in all the time. That is the more like a real hall.

The real processes ran the refill of `bench/scale repair --shrink 128` with 12 builders, at a load average of 70 to 130. Each figure is one run of 10 s, so the p99s are rough.

| Real processes, in bursts | Of the spare, at 50% load | p99 (s) | At 85% | p99 (s) |
|---|---|---|---|---|
| Before | 27% | 0.093 to 0.142 | 22% | 0.130 to 0.299 |
| Now | 69% | 0.134 to 0.174 | 72% | 0.136 to 0.225 |

## What was kept

1. **More trains under way.** A rebuild waits for a gap at its helper's port, and then at its own. One at a time left the ports idle. With 8 in each of two passes, simulated bursts at half load went from 24% to 77%.
2. **But only about 4 s of work.** With 8 s, a new run closed 24.6 s after its last verdict, behind older repair, where the test allows 20. Helpers also start the newest run first.
3. **No share of the beam's time on top of the gaps**, and half as many bytes owed. In the simulator at 85%, a first form took p99 from 0.236 s to 0.209 and then 0.187, against 0.183 without repair.
   On real processes it was 0.235 s without the first rule, and 0.191 with it. That first form charged all of repair's bytes, and starved it beside slow builders. Only those from gaps count now.

## What was not

| Tried | Smooth, at 50%, from about 25% | Why not |
|---|---|---|
| Larger slices | No gain | p99 in bursts at 85% went from 0.23 s to 0.32 or more |
| Repair needs no turn at the port | No gain | |
| Repair goes freely while the beam's backlog is under 60 ms | 54% | p99 in bursts rose by 30% |
| The port's speed is measured while repair's bytes are due | 37% | With the next row, it gained 3 points |
| The budget may save up a whole credit | 61% | Harmless in the simulator. With half as much, real p99 at 85% was 0.34 s in place of 0.19, probably because the shaper's bursts inflate the port's speed |

My first guess was that the low estimate of the port's speed held repair back. It was the cap on savings: the beam's bytes come in lumps, and the lulls were thrown away.
A configured speed for the links would make that last row safe.

## Letting builders rebuild

`alternatives/storage/builders-rebuild.patch` gives each of 24 simulated builders the production `Rebuilder`. Its reads wait while the builder takes in a train. Speeds are in storage links, for two seeds.

| | Load | One train at a time | Now | Builders | p99 (s): no repair; now; builders |
|---|---|---|---|---|---|
| Refill, smooth | 50% | 0.04 | 0.13 | 0.17, 0.18 | 0.95; 0.94; 0.97 |
| | 85% | 0.02, 0.03 | 0.07, 0.09 | 0.08, 0.11 | 1.02; 1.06, 1.85; 1.18, 1.27 |
| Refill, bursts | 50% | | 0.40 (one seed) | 0.39, 0.45 | 0.087; 0.090; 0.12, 0.15 |
| | 85% | 0.02, 0.07 | 0.06, 0.10 | 0.11, 0.13 | 0.18; 0.38, 0.48; 0.56, 0.72 |
| Dead node, smooth | 50% | 0.13, 0.14 | 0.11, 0.16 | **0.66, 0.77** | 0.94; 0.94; 1.05, 1.07 |
| | 70% | 0.08, 0.09 | 0.10, 0.11 | **0.77, 0.83** | 0.99; 0.99; 1.08 |
| Dead node, bursts | 70% | 0.10, 0.13 | 0.13, 0.16 | **0.83, 0.94** | 0.14; 0.53, 0.63; 0.48, 0.50 |
| Refill, no run | | | 0.79 | 0.78, 0.81 | |
| Dead node, no run | | | 1.08 | 0.87, 0.90 | |

For a refill, builders gain little: the empty node's own port is the limit either way. **For a dead node they are five to eight times as fast**, since its heirs share the work and take in only what they store.
That is the case that matters, so this is the design to build next. It is not in the product because the model leaves out what a real builder pays:
the memory for a second train, a decode on the thread that calibrates, and halls whose few builders are never idle. In bursts it also tripled the median time to saved, probably because storage's grants queue behind its reads.

## What remains

The high p99s at 70% and 85% are there with one train at a time too: 0.36 to 0.66 s in bursts, and once 2.4 s. In each, the run begins while repair is going at full speed.
In the one that I traced, the first pieces waited 0.07 s for a node, which was then relieved, and the others fell behind.
