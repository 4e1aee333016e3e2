# Common mode

## The problem

The first release subtracted each chip's median. That is the common mode only while most pixels have no photon. At 1 photon a
pixel it left 0.37, and at 5 it left 0.88. The manual said to turn it off for such frames, but nobody knows in advance which chips
a ring will cross. The aim: mean counts within 1% or 0.0005 photons a pixel, from 0.01 to 50 photons a pixel, with the common
mode still removed.

## Estimators

`alternatives/processing/common_mode_estimators.py` runs each on 600 chips: 66 ADU a photon, a noise of 9.5 ADU, offsets from 32 dark
trains, and gains that vary by 5% and are not corrected.

| Name | Estimate |
|---|---|
| none | 0 |
| median | The chip's median, as released |
| low quantile | The 5% quantile, plus 1.645 times the noise |
| unlit median | The median of the pixels within half a photon of zero, if a tenth of them are |
| unlit mean | That window, moved to its own mean three times |
| phase only | Each pixel under 16 photons is a point on a circle on which a photon is one turn. Their mean direction is the shift, to within whole photons. 0 if the points show no direction |
| peaks | The phase, and then a search for the peak that holds the pixels without photons. **This is in use** |

A cell is the error of the mean count in percent, and in brackets the RMS error of the estimate in ADU. At 0.01 photons a pixel
the aim is 5%.

With a common mode of σ 3 ADU, as the synthetic detector has:

| Photons a pixel | 0.01 | 0.1 | 0.5 | 1 | 2 | 5 | 7 | 10 | 20 | 50 |
|---|---|---|---|---|---|---|---|---|---|---|
| none | +5.3 (3) | +0.5 (3) | +0.1 (3) | +0.0 (3) | +0.0 (3) | +0.0 (3) | +0.0 (3) | -0.0 (3) | +0.0 (3) | +0.0 (3) |
| median | +2.8 (0) | +0.1 (1) | -1.1 (9) | -62.9 (62) | -72.4 (127) | -81.3 (322) | -83.9 (452) | -86.4 (648) | -90.4 (1306) | -93.8 (3283) |
| low quantile | +2.9 (0) | +0.2 (1) | -0.1 (3) | -0.5 (5) | -2.4 (13) | -39.3 (133) | -44.4 (210) | -52.2 (349) | -64.9 (862) | -76.4 (2532) |
| unlit median | +2.9 (0) | +0.3 (0) | +0.0 (0) | +0.0 (0) | +0.0 (1) | +0.0 (3) | +0.0 (3) | -0.0 (3) | +0.0 (3) | +0.0 (3) |
| unlit mean | +2.9 (0) | +0.3 (0) | +0.0 (0) | +0.0 (0) | +0.0 (1) | -0.0 (2) | +0.0 (3) | -0.0 (3) | +0.0 (3) | +0.0 (3) |
| phase only | +2.9 (0) | +0.3 (0) | +0.0 (0) | +0.0 (0) | +0.0 (0) | +0.0 (1) | +0.0 (1) | -0.0 (3) | +0.0 (3) | +0.0 (3) |
| peaks | +2.9 (0) | +0.3 (0) | +0.0 (0) | +0.0 (0) | +0.0 (0) | +0.0 (1) | +0.0 (1) | -0.0 (3) | +0.0 (3) | +0.0 (3) |

That hardly tells them apart: doing nothing almost passes. With σ 20 ADU, where one chip in ten is shifted by over half a photon:

| Photons a pixel | 0.01 | 0.1 | 0.5 | 1 | 2 | 5 | 7 | 10 | 20 | 50 |
|---|---|---|---|---|---|---|---|---|---|---|
| none | +678.9 (20) | +61.2 (20) | +9.1 (21) | +2.6 (21) | +0.8 (20) | +0.2 (21) | +0.1 (20) | -0.0 (19) | -0.0 (19) | -0.0 (21) |
| median | +2.8 (0) | +0.1 (1) | -1.1 (9) | -62.9 (62) | -72.4 (127) | -81.3 (322) | -83.9 (452) | -86.4 (648) | -90.4 (1306) | -93.8 (3283) |
| low quantile | +2.9 (0) | +0.2 (1) | -0.1 (3) | -0.5 (5) | -2.4 (13) | -39.3 (133) | -44.4 (210) | -52.2 (349) | -64.9 (862) | -76.4 (2532) |
| unlit median | +165.2 (10) | +12.2 (9) | -0.3 (13) | -0.5 (17) | -0.1 (19) | +0.2 (21) | +0.1 (20) | -0.0 (19) | -0.0 (19) | -0.0 (21) |
| unlit mean | +19.5 (3) | -0.3 (5) | -2.8 (12) | -3.6 (16) | -2.7 (18) | -1.3 (27) | +0.0 (22) | -0.0 (19) | -0.0 (19) | -0.0 (21) |
| phase only | +530.5 (22) | +48.0 (20) | +7.7 (22) | +1.5 (23) | +0.8 (22) | +0.2 (24) | +0.0 (20) | -0.0 (19) | -0.0 (19) | -0.0 (21) |
| peaks | +3.1 (0) | +0.3 (0) | +0.0 (0) | +0.0 (0) | +0.0 (0) | +0.5 (11) | +0.1 (19) | -0.0 (19) | -0.0 (19) | -0.0 (21) |

With σ 50 ADU, which is five times the pixels' noise:

| Photons a pixel | 0.01 | 0.1 | 0.5 | 1 | 2 | 5 | 7 | 10 | 20 | 50 |
|---|---|---|---|---|---|---|---|---|---|---|
| none | +2818.9 (50) | +258.6 (49) | +41.1 (52) | +9.1 (52) | +2.9 (51) | +0.7 (52) | +0.5 (50) | -0.1 (47) | -0.0 (48) | -0.0 (53) |
| median | +2.8 (0) | +0.1 (1) | -1.1 (9) | -62.9 (62) | -72.4 (127) | -81.3 (322) | -83.9 (452) | -86.4 (648) | -90.4 (1306) | -93.8 (3283) |
| low quantile | +3.0 (0) | +0.2 (1) | -0.2 (2) | -0.5 (5) | -2.4 (13) | -39.3 (133) | -44.4 (210) | -52.2 (349) | -64.9 (862) | -76.4 (2532) |
| unlit median | +2071.2 (46) | +200.2 (46) | +31.6 (48) | +4.9 (52) | +0.8 (52) | +0.7 (52) | +0.5 (50) | -0.1 (47) | -0.0 (48) | -0.0 (53) |
| unlit mean | +1574.8 (41) | +143.4 (41) | +18.2 (46) | -0.9 (50) | -3.5 (52) | -1.3 (58) | +0.2 (52) | -0.1 (47) | -0.0 (48) | -0.0 (53) |
| phase only | +2776.9 (53) | +258.0 (53) | +41.8 (56) | +7.8 (56) | +2.3 (54) | +1.1 (55) | +0.7 (53) | -0.0 (48) | -0.0 (48) | -0.0 (53) |
| peaks | +3.0 (0) | +0.3 (0) | +0.0 (0) | +0.5 (8) | +0.3 (8) | +5.1 (38) | +1.4 (50) | -0.0 (48) | -0.0 (48) | -0.0 (53) |

`peaks` misses the aim there at 5 and 7 photons a pixel. Such a chip has 27 or 4 pixels without a photon, too few to show that a
shift up is not light, while a shift down still shows. No estimator that sees one chip can know.
Fitting the whole histogram would move that limit only a little. Even light of λ photons looks like uneven light (a negative binomial) of λ - 1 on a chip that is shifted by one.
Over 4,096 pixels, the Bhattacharyya coefficient of the two is 0.04 at λ = 7, 0.53 at 10 and 0.95 at 20, where 1 means that they are the same.

`alternatives/processing/common_mode_shot_noise.py` tries two such fits after `peaks`. A shift changes the mean count and not its variance. So *Poisson* subtracts the mean less the variance, in whole photons.
*Bound* does that only where the difference is surely positive, which no pattern of light explains. A cell is the percentage of 400 chips that end over half a photon off, with `peaks`, Poisson and bound:

| Light | Common mode, σ in ADU | 5 photons a pixel | 7 | 10 | 20 |
|---|---|---|---|---|---|
| even | 3 | 0, 0, 0 | 0, 0, 0 | 0, 2, 0 | 0, 27, 0 |
| even | 40 | 14, 0, 0 | 40, 0, 16 | 45, 2, 24 | 44, 27, 42 |
| uneven by 15% | 3 | 0, 68, 0 | 0, 100, 0 | 0, 100, 0 | 0, 100, 0 |
| uneven by 15% | 40 | 13, 73, 10 | 26, 100, 26 | 41, 100, 41 | 39, 100, 39 |
| 30% of photons shared | 3 | 0, 50, 50 | 0, 89, 89 | 0, 100, 97 | 0, 100, 98 |
| 30% of photons shared | 40 | 49, 52, 60 | 40, 71, 73 | 42, 92, 89 | 44, 100, 99 |

Both help under even light. But shared charge lowers the variance too, and both then take photons from most bright chips that `peaks` gets right. Neither is in use.

On the four measured JUNGFRAU frames, where photons share their charge between pixels, against plain rounding:

| Estimator | Counts | Subtracted, RMS photons |
|---|---|---|
| median | -57.20% | 1.472 |
| low quantile | -12.89% | 0.349 |
| unlit median | -0.84% | 0.029 |
| unlit mean | -5.44% | 0.144 |
| phase only | -0.17% | 0.024 |
| peaks | -0.17% | 0.024 |

Shared charge gives the lowest peak a tail upwards, which drags a window with it. I think that the phase escapes because a photon
that is split into f and 1 - f turns two pixels by opposite angles. I did not test that explanation.

## Which peak is zero

- Light is never negative, so the lowest occupied peak is the zero if it lies below zero.
- Above zero it could be light. But light has shot noise: in any mixture of Poisson distributions, p(n-1) p(n+1) is at least
  p(n)² / 2. So two peaks say how many pixels the one below them must have. If those are missing, the lowest peak has no photons.
- The search stops at 2 photons up, and leaves alone a lone peak at a whole number of photons. Otherwise a test pulse, or a chip
  whose counts had been capped, would be subtracted whole. The price: a chip with no light at all, shifted up by 1 or 2 photons to
  within a quarter, keeps that shift.
- Wrong guess: I began the search at the peak that a sixteenth of the pixels lie under, and trusted it. A test on uniform random
  frames then subtracted -5 photons, because a broad spread of negative values passed for a floor. A floor must now hold more
  pixels than all that lies under it.

## What is left at low flux

Noise over half a photon counts as a photon. At 0.01 photons a pixel the excess is 0.00110 after a dark run of 4 trains, 0.00059
after 8, 0.00045 after 12, 0.00038 after 16 and 0.00029 after 32. So the aim needs 12 dark trains. A threshold of 0.55 for the first
photon would, by the normal distribution, cut that to about a third and lose 0.3% of single photons. I did not build it: counts would no
longer be the calibrated values rounded, which is what other programs give.

## Speed

Corrected values had been int16, which saturates at 496 photons. A measured powder frame has more. The loop is now 32 bits wide,
with 16-bit loops for each row of chips whose values fit. `bench_processing`, in GiB/s on one core of a machine whose load was 30 to 50, so
each line has the released code's figure from the same minutes:

| Step | AVX2 | Released | AVX-512 | Released |
|---|---|---|---|---|
| One 32-bit loop, vectorised by GCC | 1.1 | 1.7 | 1.8 | 2.6 |
| 16-bit loops where values fit | 1.5 to 1.6 | 1.8 to 2.0 | 2.5 to 2.6 | 3.1 to 3.2 |
| Intrinsics for the phases, and prefetching the next row of chips | 2.6 to 3.4 | 1.5 to 1.8 | 3.4 to 3.5 | 2.4 to 3.0 |

The last two changes were not timed apart. GCC 12 had turned the phases' 16-bit multiplications into 32-bit ones, and that pass took
40% of the time with AVX2. A sparse chip takes one pass for the phases and two for counting.
