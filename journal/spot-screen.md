# A cheap pass that clears most of a frame

**Problem.** Spots cost more than all else together, and the aim was twice the speed with the same verdicts. The search already tested only every fifth row of most of a frame.
But it copied the frame into a padded canvas, and made four more passes over a byte for each pixel, to list candidates that are under 1% of a hit.
And one saturated pixel, which the measured JUNGFRAU frames have, made it correct the whole frame again, only to tell that pixel from a bad one.

## The design

The spots are **exactly the same**, so no verdict can change. A pass that guessed, such as one that looks for a pixel well above its block's mean, would need its own evidence for each detector.

1. **One pass over all pixels** sums seven rows for each band of five, by pairs of columns, which is what `pmaddwd` gives for nothing.
2. **A quick test** of every second pixel of the band's middle row, in floats. It leaves room for their rounding, so it calls a pixel even only where the exact test would. One even pixel rules out four columns of the band.
3. **Exact patches** of 5 × 12 pixels wherever that leaves a doubt. They set bits in a bitmap of candidates. Only a patch at an edge is copied.
4. **Backgrounds** slide down strips of 16 columns, at two rows a step where they took eleven.
5. `Corrector::remove_masked` answers for the few unknown pixels alone.

The pass of step 1 takes about 80 operations for each vector of a band, which on an Ice Lake at 2.8 GHz allows 17 GB/s with AVX2 and 22 with AVX-512. Steps 1 and 2 together are about 130, or 10 and 14 GB/s.
A blank is within a factor of two to three of that on a crowded machine. In a hit, patches and backgrounds take three quarters of the time.

## Results

Both versions in one process, taking turns, in GB/s on one core of an Ice Lake Xeon at a load of about 90. Medians of 9. Compare only within a cell. `bench_spots` measures one version.

| Frame | Spots | AVX2 | AVX-512 |
|---|---|---|---|
| JUNGFRAU, the middle of eight hits | 164 to 181 | 0.53 → 1.44 | 0.88 → 1.90 |
| PILATUS 01 | 319 | 1.09 → 3.61 | 1.41 → 3.68 |
| PILATUS 03 | 1,447 | 0.78 → 1.88 | 0.98 → 1.89 |
| PILATUS 15 | 52 | 1.14 → 4.20 | 1.45 → 4.29 |
| PILATUS 16, a blank | 0 | 1.19 → 4.61 | 1.53 → 4.78 |
| CSPAD | 378 | 0.53 → 1.12 | 0.86 → 1.27 |
| Drawn blank of 512 × 128 | 0 | 1.58 → 5.39 | 1.99 → 5.96 |
| The same with a wrong gain | Crowded | 0.11 → 0.61 | 0.16 → 0.73 |
| JUNGFRAU hits through `SpotSearch`, which is what a run pays | | | 0.48 → 1.45 |

So the aim is missed with AVX-512 for the CSPAD, and barely for the strongest PILATUS hit. Every spot was the same to the last bit in all measured frames on all three paths, and in 3,000 cuts of them with random sizes, masks and dispersions.

| Step, from separate runs | JUNGFRAU hit, AVX2; AVX-512 | PILATUS 03 | PILATUS blank |
|---|---|---|---|
| No canvas, a bitmap, small patches, the quick test | 3.0; 1.8 times | 1.9; 1.5 | 2.0; 1.8 |
| And pairs of columns, in intrinsics | 3.2; 2.3 | 2.7; 1.8 | 4.3; 2.9 |
| And sliding backgrounds, and a patch's sums in registers | 3.4; 2.4 | 3.5; 2.2 | 5.3; 4.0 |

**Wrong guess.** That the compiler would do for step 1. It made 442 instructions for 32 columns with AVX2, a third of them to put lanes back in order. The pairs need no order.
The price is that a CPU without AVX2 does that pass in scalar code.
