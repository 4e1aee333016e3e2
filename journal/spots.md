# Keeping frames by their Bragg spots

**Problem.** Measured frames shrink only 1.4 to 1 without loss, so a tenfold reduction must drop the frames that missed the crystal. Lit pixels measure the background:
with the defaults every measured blank was a hit, and two blanks added together outshone a weak hit.

## Which finder

| Option | For | Against |
|---|---|---|
| Radial background, as in peakfinder8 and pyFAI | Common at XFELs | Needs a geometry and all modules before it can start. Not built |
| Extended dispersion, as in DIALS | Local, so each module's frame is searched as it arrives. On whole photons its sums are integers, so every CPU and a NumPy model agree exactly | Needs true gains |

The second was written from the method's description, first in NumPy. Three things differ from DIALS on purpose. Masked pixels do not erode a spot, since with 1% of bad pixels a fifth of all 5 × 5 windows have one.
Saturated pixels count as bright, since masking them would hide the strongest hits.
And a spot has no largest size: with a limit of 1,000 pixels, a frame of 25 broad spots of a million photons was dropped as blank.

A wrong gain makes everything uneven. That is also the slowest input, so a frame with over half of its pixels candidates is called crowded, and kept.
The first version took a frame of error words for a blank, since it masked them all and found nothing. That is now a bad readout, and kept.

### The smallest spot

DIALS wants 3 pixels on a PILATUS, and is run with 2 on a CSPAD, whose spots are sharper. One default had to serve both.

| Rule | Strongest 193 and 130 CSPAD spots found | Spots in blanks 16 and 17 | Their sum, with gaps and bad pixels unmasked |
|---|---|---|---|
| 3 pixels | 83%, 74% | 0, 1 | 18 |
| 2 pixels | 98%, 99% | 0, 3 | 109 |
| 3, or 2 that are each 3 √(background + 1) high | 97%, 98% | 0, 3 | 72 |
| 3, or 2 of which each has 1% of the photons | 100%, 98% of those that `gain=25` finds | 0, 3 | Not run |
| The same, and the 2 have 15 photons (chosen) | 98%, 95% of those | 0, 3 | Not run |

Wrong guess: that the two further spots of frame 17 were hot pixels with a chance neighbour. The last rule rejects those, and the two stayed. Unmasked gaps defeat every rule that was tried on them.

No CSPAD blank was at hand. Hits with DIALS's spots masked stood in, and had about 30 spots under the fourth rule, most of two pixels and many in the wide edge columns. With the common mode subtracted they had over 200.
Asking 25 photons of a pair would leave about 10 of the 30, but only 92% of one frame's strong spots. A false hit costs only disk, so the limit is 15, and the rest is a known issue.

### Against DIALS 3.26

The counts are of DIALS's own threshold code, followed by its default filters.

| Frame | DIALS | Ours | Of DIALS's, found |
|---|---|---|---|
| Thaumatin 01, 03, 15, thinned 14 | 303, 1360, 52, 98 | 319, 1447, 52, 100 | All |
| Blanks 16, 17, and their sum | 0, 1, 1 | 0, 3, 3 | All |
| 15 thinned to 0.5, 0.3, 0.2, 0.1, 0.05 | 28, 12, 8, 2, 1 | 29, 12, 9, 2, 1 | All |
| 01 thinned to 0.1, 0.03, 0.01, 0.005 | 77, 19, 4, 1 | 82, 19, 4, 1 | All |
| 03 thinned to 0.01, 0.003, 0.001 | 117, 24, 5 | 119, 26, 6 | All |
| CSPAD, strong (`gain=25`) | 193, 130 | 368, 392 | 189, 124 |

No verdict differs. We count a few more, so a frame that DIALS gives 14 or 15 may be kept, as one of 20 further thinned or summed frames was under the fourth rule, with 16 against 14.

## Speed

GB of uint16 for each CPU-second, with AVX-512, on a machine whose other cores were busy. Single runs, which varied by up to a half.

| Version | PILATUS 6M, 1449 spots | The same, blank | JUNGFRAU module, hit | 512 × 128, blank |
|---|---|---|---|---|
| Sliding sums for every pixel | 0.71 | 1.01 | 1.00 | 0.62 |
| Every fifth row first | 0.47 | 1.09 | 1.65 | 2.40 |
| And no closer look inside gaps | 0.67 | 1.21 | 1.42 | 1.49 |
| And stripes that fit L2 | 0.71 | 1.84 | 1.45 | 2.09 |
| And column sums shared by neighbouring candidates | 1.23 | 1.85 | 1.43 | 2.33 |
| The last with AVX2 | 0.88 | 1.42 | 0.95 | 1.68 |
| DIALS, only its plain threshold | 0.12 | 0.11 | 0.11 | 0.11 |
| pyFAI 2026.9, only one round of its background's clipping, without OpenCL | | 0.05 | | |

Neither Debian nor conda-forge had CrystFEL. So peakfinder8 was not timed, and the peak lists follow its reader's source but were never given to it.

## Where the evidence goes

| Option | Against |
|---|---|
| In the verdict, like other results | A burst of 211 hits with 200 spots is 700 kB a train through etcd. An adopted train has no results |
| In an annex of each module's piece (chosen) | Each module repeats 3 bytes a frame. Only `fetch` and `export` turn it into datasets |

Parity, repair and salvage handle the annex as they do frames, and it is of the same attempt as the frames by construction. The verdict has the counts and reasons too, for live viewers and the table of results.
The annex also carries a `photons` run's audited frames raw, as a piece within the piece.
Salvage without a catalog guessed the pulses from the kept frames, and knew no audited share, so sealed files now state both.

The audit goes by multiples of two irrational numbers instead of a hash, so each pulse gets its share: 1,000 ± 10 of 100,000 trains, where a hash would have a standard deviation of 31.

## Later

[The search was made two to four times as fast](spot-screen.md), with the same spots.
