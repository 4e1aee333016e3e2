# Correcting several frames together

**Problem.** With imported constants, `run_pass` led the profile of both `offset` and `photons` runs. A pixel of 2 bytes needs 8 bytes of constants,
and with 18 JUNGFRAU modules on a machine no cache keeps them from one frame to the next. The values and sums had to stay exactly as they were.

## The limits

For one core of an Ice Lake Xeon at 2.8 GHz, which drew at most about 13 GB/s from memory.

| Limit | Counted as | GB/s of frames |
|---|---|---|
| The divider | 11 cycles for 16 pixels with AVX-512, and 5 for 8 with AVX2 | 8.1; 9.0 |
| AVX2's three ports | 14 operations for 8 pixels; 17 with counts | 9.6; 7.9 |
| Memory, one frame at a time | 10 bytes a pixel | 2.6 |
| Memory, eight frames together | 3 bytes a pixel; 7 with counts, which are read before they are written | 8.7; 3.7 if no counts stay in L3 |

## What was built

- **Turns.** `Corrector::correct_together` gives each tile of 4,096 pixels to up to 16 frames in turn. Each frame also prefetches its share of the next tile's constants, so that the first does not wait for all of them.
  Frames of different memory cells share nothing, and go one after the other.
- **A plain loop.** 32 pixels that are all in the first stage take a loop with no masks, no limits and one sum. It notes the highest value, and a tile in which that is too high is done again the careful way.
  The pass that first listed a tile's later pixels is gone: a branch that depends only on the loaded words lists them as they come.
- **AVX-512** for that loop. The pass had only AVX2.

`bench_measured` on eight measured frames with their constants, 18 modules in turn, in GB/s. Each figure is the best of 20 passes, in alternating runs, on a machine at a load of about 45.

| | AVX2, lit pixels | AVX2, photons | AVX-512, lit pixels | AVX-512, photons |
|---|---|---|---|---|
| 0.6.0, a frame from each module in turn | 2.7 | 2.4 | 2.6 | 2.4 |
| The plain loop, the same | 2.8 | 2.6 | 2.7 | 2.5 |
| 0.6.0, eight frames from each | 3.4 | 2.2 | 3.4 | 2.6 |
| The plain loop and turns, the same | 6.0 | 4.8 | 7.2 | 5.2 |

So a single frame is bound by memory, and gains only where its constants are in L3: with one module, from about 3.6 to 4.1 for lit pixels. Four frames together get over 90% of what eight do.
`bench_stages`, whose frames each have their own cell and up to 5% of their pixels in later stages, is no slower.

## What failed

| Idea | Result |
|---|---|
| Prefetching into L2 for a single frame too | 2.4 against 2.8. Into L1 for frames together: 6.7 against 7.2. So it goes by the case |
| Prefetching the counts | No gain |
| Replacing the division by a shared reciprocal and two fused corrections | Not built. It would lift the first limit by a third, on Intel only, and memory would then stop it at once |

Tiles with common mode, a region or the ADU for a stage still take the general loops. They gain only the shared constants.
