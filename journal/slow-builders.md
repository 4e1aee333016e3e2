# Several slow builders

The dispatch rules on this page have since been replaced by [promised finish times](promised-finish-times.md).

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
| C, and A for 10 s if it is behind with most modules (675428b) | 0; 1.8 | 0; 2.0 | 0; 2.2 | 71; 12.3 |

B is one changed constant in `Dispatcher::few_are_late`, from 16 to 4. It does nearly as well as C, but it cannot tell
ten slow builders from the start of a stall of all, when second attempts only add to the load. B was not run under one.

## The first fix lost trains of its own

I had tried only slow builders. A model that had not written the code tried hiccups, and found that 675428b lost trains that the old code saved.
A pause of all front-ends marked healthy builders as slow. The rest then took several trains each, fell behind and
were marked too. Second attempts also made builders late, and so caused more second attempts, for as long as the run lasted.

Each cell is trains that were not complete, for three seeds. In brackets are bytes pulled for each byte read out. Runs have
250 to 900 trains; in the last four rows they have 400, but 600 for 675428b. The [sweep](alternatives/builders/slow_builders_sweep.patch) has the knobs.

| Case | Before | 675428b | D | D and E | **D, E and F** |
|---|---|---|---|---|---|
| 16 builders; all front-ends pause once for 1 s | 0 (1.00) | (1.32 to 1.37) | 0 (1.00) | 0 (1.00) | 0 (1.00) |
| 8 builders; one pauses once for 1.5 s | 0 (1.01) | (1.20) | 0 (1.01) | 0 (1.01) | 0 (1.01) |
| 16 builders; front-ends pause for 1.2 s in each 6 | 0 | 5 to 8 | 0 | 0 | 0 |
| 40 builders; the same in each 4 | 0 | 1 or 2 | 0 | 0 | 0 |
| 16 builders; half pause for 1.5 s in each 5 | 0 | 2 or 3 | 0 | 0 | 0 |
| Every fourth of 40 at 1/10 | 0 to 14 | 0 | 0 | 0 | 0 |
| Every second of 40 at 1/4 | 12 to 18 | 0 | 0 to 7 | 0 | 0 |
| The first 10 of 40 at 1/10 | 41 to 66 | 3 to 52 | 5 to 35 | 3 or 4 | 0 |
| The first 20 of 40 at 1/4 | 14 to 26 | 25 to 44 | 24 to 36 | 13 to 28 | 2 to 6 |

- **D** is C, but only from a builder that has no other train. One with several is loaded rather than slow.
- **E** is A, but only once the builder has lost the train to another. Being behind proves nothing when all are.
- **F** gives successive trains to builders whose numbers are far apart. Ten slow neighbours had held up ten trains in a
  row, which is half a buffer, before any later train could show that the rest were well.

| Also tried | Why not |
|---|---|
| C only while idle builders outnumber late ones | No storm, but it lost up to 2 with half the builders pausing, and up to 18 with half of them slow |
| C only if the builder would miss the whole buffer | The storm with 8 builders stayed |
| Second attempts skip builders that were lately late | No better than D and E |
| A pressed front-end counts a lately late builder as two trains busier | With 5 of 16 slow it lost 18 to 99, against 27 to 99 |

## Halls with few builders

A second such model compared about 450 cases with the old code. None had a storm, but two lost a train more often. Each cell is seeds
that lost one, of 60.

| Case | Before | D, E and F | E for two turns, not 10 s; D not for silent builders | **D and E only with more builders than slots** |
|---|---|---|---|---|
| 3 builders at 80% load; one at 1/10 for 10 s | 1 | 18 | 18 | 1 |
| 16 builders that need 0.9 s a train; half pause for 1.5 s | 9 | 52 | 14 | 14 |

Both rules spend a builder to save time, so they now need builders to spare. No more trains can be entering builders than a front-end has
slots, which gives the threshold.

## What is left

With 20 builders or fewer, several slow ones still cost whole trains: every third of 16 at a quarter of its speed cost 70 of 400. Once front-ends
run short of slots they insist, and slow builders get their share again. And F only moves the worst case, since some set of builders always has
successive trains. But racks have consecutive numbers.

In such halls one bad front-end link can also cost whole trains, as it did before (`docs/promises.md`). I did not trace why.

## Wrong guesses

- **A alone would do it.** The loss came in the first seconds, when every slow builder holds a train at once and none of those
  is taken over.
- **In a stall of the whole hall no later fragment comes in on time, so C stays quiet.** After one short pause it fed on its own second attempts.
