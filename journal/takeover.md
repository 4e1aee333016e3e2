# The takeover delay

## The problem

`recovery.takeover_s` is how long a silent builder keeps its train, and a lagging storage node its
piece. A short delay mistakes a busy machine for a dead one. A long one spends the front-ends' 2 s.

## The sweep

At 715ab07, on [67 separate machines](separate-machines.md) with capped links and the uneven input of
[delivery.md](delivery.md). Each cell is one run, every train was complete, and no file was read back.

For noise, each two-core machine ran `alternatives/builders/cpu-noise.sh 32 SEED 36` with a seed of its own,
which it kept for every delay. So a machine had 32 busy processes for about a tenth of the time, and
some front-end or storage node nearly always had. No node failed in those 300 trains. An extra attempt
is one that a builder accepted beyond the first.

Then, without noise, one builder was killed and another stopped for good, each 0.3 s into a train.

| Delay, s | Noise: extra attempts | Parkings | Written, MB | p50 / p99 s | Slowest train, s: killed | Stopped |
|---|---|---|---|---|---|---|
| 0.1 | 33 | 65 | 3,990 | 0.99 / 2.35 | 1.10 | 1.18 |
| **0.3** | 74 | 39 | 4,041 | 1.15 / 2.66 | 1.11 | 1.42 |
| 0.6 | 181 | 11 | 3,877 | 1.12 / 2.40 | 1.08 | 1.67 |
| 1.2 | 2 | 0 | 3,761 | 0.98 / 2.34 | 1.34 | 2.28 |

Without noise, a delay of 0.3 gave no extra attempt and no parking in 300 trains.

## Why 0.3 stays

A silent builder's train takes about 1.1 s plus the delay. At 1.2 that is past the buffer, and at 0.6
it leaves 0.3 s. A killed builder's link breaks, so the delay should not matter there; I cannot explain
the 1.34.

Mistakes are cheap: at most 7% more bytes on disk, and a latency that shows no trend. So the numbers
would allow 0.1. But it gains only 0.24 s on a rare fault, parks more, and would cut the longest
`stage_deadline_s` to 0.2 s.

## A wrong guess

I expected extra attempts to fall as the delay grows, as parkings do. They did not. The count also
includes front-ends that are short of room, and then choose different least-loaded builders for one
train. That is my explanation; these runs did not tell the two kinds apart. In the large hall, two runs
with one pause had 396 extra attempts while no front-end counted more than 31 takeovers.

## To repeat it on one machine

```sh
PYTHONPATH=python TRAINLINE=build/bin/trainline build/venv/bin/python \
  journal/alternatives/builders/capped_hall.py --takeover 0.3 --spinners 32 --seconds 30 --faults
```

That also checks every pixel. At b41d440 it gave 35 extra attempts, 53 parkings and a p99 of 3.7 s
under noise, and 1.07 s for a killed builder and 1.27 and 1.39 s for stopped ones.

## The thresholds, after 0.4.0

`T` is `recovery.takeover_s`. These are the remedies for a builder that fails.

| Remedy | When | Then |
|---|---|---|
| Takeover | It declines, loses its link, cannot hear a front-end, or is silent for `T` (up to `3 T` on full links). Or storage takes other trains but not its one, for its intake time plus `2 T` | Another builder gets the train |
| Race | It needs over half of the buffer's time, or twice the usual time and at least `3 T`, and another is twice as quick. Never while the buffer overflows | Both try, and the one that falls behind gives up |
| Copy | The train may leave the buffers unsaved, as when storage stalls or a front-end is late | An idle builder takes it in too, and stores it if the first fails or takes twice the usual time |

One TCP timeout spoils a promise for a moment, so a race needs promises that stay late for a sixteenth of the buffer's time. An attempt that later trains overtake is judged by its progress instead.
Copies are pulled after all other trains, and give up their memory to them.

A coordinator that misses a builder may itself be cut off. It then needs the word of enough storage nodes if it also misses all front-ends, most storage nodes, or a front-end and enough storage nodes to save a train.
It decides nothing while it hears no front-end and no builder, and storage does hear a builder.
