# Several slow builders

## The problem

One slow builder cost nothing, but ten of 40 cost whole trains, though the other thirty could have carried the beam
four times over. It showed in the simulator, while we looked for the cause of [the overload figures](overload.md#what-is-left).

Two things caused it. Front-ends take over no train once more than `1 + builders / 16` builders are late, because they
read that as overload. And a slow builder declined trains only while it was behind with one, so it soon took the next.

## Options

The model is `tests/sim/slow_builders_test.cpp` with 600 trains: 16 modules, 8 storage nodes, and links on which a train
takes 0.63 s. Each cell is trains lost, and the slowest train in seconds, for one seed.

| Option | 5 of 40 at 1/10 | 10 of 40 at 1/10 | 20 of 40 at 1/4 | 5 of 16 at 1/4 |
|---|---|---|---|---|
| Before | 0; 6.0 | 21; 24.7 | 25; 11.9 | 95; 14.3 |
| A. A builder that was behind declines for 5 s | 0; 2.4 | 75; 25.8 | 11; 12.2 | 0; 9.2 |
| for 10 s | 0; 1.8 | 8; 19.4 | 11; 12.2 | 50; 13.7 |
| for 30 s | 0; 1.5 | 8; 19.4 | 11; 12.2 | 0; 8.8 |
| B. Take over while up to a quarter of the builders are late | 0; 1.8 | 0; 1.9 | 13; 11.9 | 87; 12.1 |
| B, and A for 30 s | 0; 1.5 | 0; 1.6 | 0; 4.8 | 70; 12.2 |
| C. Take over a fragment once a later one has been pulled in time | 0; 2.2 | 0; 2.2 | 32; 11.4 | 97; 13.3 |
| **C, and A for 10 s if it is behind with most modules** | 0; 1.8 | 0; 2.0 | 0; 2.2 | 71; 12.3 |

B is one changed constant in `Dispatcher::few_are_late`, from 16 to 4. It does nearly as well as C, but it cannot tell
ten slow builders from the start of a stall of all, when second attempts only add to the load. In such a stall no later
fragment comes in on time, so C stays quiet. That is reasoning: B was not run under a general overload.

C first waited for a builder's claim to hold the later fragment. On fast links the verdict comes before any such claim, so
the last row counts the last pull instead.

Trains that were not complete, over five seeds:

| | 10 of 40 at 1/10 | 20 of 40 at 1/4 | 6 of 24 at 1/10 | 8 of 24 at 1/4 | 5 of 16 at 1/4 |
|---|---|---|---|---|---|
| Before | 21 to 63 | 8 to 25 | 100 to 161 | 1 to 10 | 82 to 101 |
| Now | 0 | 0 | 0 to 3 | 1 to 5 | 64 to 79 |

## What is left

With 16 builders the front-ends soon run short of slots. They then insist, and the slow builders get their share again.
Counting a lately late builder as two trains busier did not help: it lost 18 to 99, against 27 to 99 without.

## A wrong guess

I expected A alone to do it. But the loss came in the first seconds, when every slow builder holds a train at once and
none of those is taken over.
