# I(q) from running sums down the columns

`processing/scattering/integrator.h` gives one module's share of a frame's I(q).

The aim was pyFAI's result to 0.1%, at 8 GB/s a core. That is 1.4 pixels a cycle at 2.8 GHz.

## The design

pyFAI's result without pixel splitting is the sum of a bin's pixels over the sum of their corrections. The second sum is the same for every frame, so a frame needs only sums of integers.
Those are exact, the same on every path, and add up across modules. A pixel that has no value in one frame is taken back out of both sums.

| Way to sum | Cost for a pixel | Built |
|---|---|---|
| Add each pixel to its bin | A load, and a store that the next pixel waits for: several cycles | No |
| For each bin of a tile, a masked vector addition | One operation for each vector and bin, so about 0.4 cycles with bins 4 pixels wide, and four times that with bins of one | No |
| Running sums along a row, and a permutation | 7 shuffles for 16 pixels. It needs bins that rise along the row and are a pixel wide | No |
| Running sums down the columns, looked up where a column changes its bin | One addition for 16 pixels, and about 0.64 look-ups for each bin's width | Yes |

The costs of the first three are counted, not measured. The last works for any geometry, and only gets slower as bins get narrower.

## What each change gained

A part of 512 × 1024 pixels of a measured PILATUS frame, with 400 bins to 4/Å, which are about 3 pixels wide. The machine had a load of 35 to 50 on 32 threads, and one program's figures varied by half.

| Version | AVX-512, GB/s | AVX2 | Portable |
|---|---|---|---|
| Plain loops, and a byte of mask for each pixel | 5.8 | 4.8 | 3.7 |
| A bit of mask, with masked loads for AVX-512 | 6.9 to 8.6 | 1.0 to 1.3: GCC no longer vectorised the loop | |
| GCC's vector types for the other paths, and a prefetch | 7.0 | 3.6 | 2.4 |
| 14 look-ups for each pair of bins at a time, not 6 | 8.1 to 10.6 | 3.7 to 5.5 | 2.8 to 3.8 |

Tiles of 32 × 256 did no better than 64 × 128. The prefetch showed only with one bin, as 7.8 against 14.5 GB/s.

The aim is met only while the frame fits the second cache, and bins are 3 pixels wide. With 1,000 bins it does 4.5 GB/s. A whole PILATUS 6M as one module does 2.3 to 2.8, since its tiles come from memory.

## Against pyFAI 2026.9.0

Six measured frames, 400 bins, with and without a polarisation of 0.99:

| Frames | The worst bin differs by |
|---|---|
| The five as measured | 0.015% to 0.05% |
| One thinned to a tenth of its photons | 0.102% in one bin, and under 0.1% in the others |

On that frame NumPy in float64 gives our numbers to 5 × 10⁻¹⁶. So the difference is pyFAI's, probably pixels on a bin's edge.
Its Cython methods also gave another first bin when the range began above 0, by 0.8% with 6 bins. Its NumPy method gave ours.

## Where the curves are stored

Front-ends integrate in the pass that counts photons, and each frame's summary carries its module's sums. The builder adds them up, so `--keep none` needs no frame at all.
A train of the brief's hall has 0.56 MB of curves.

| Place | For | Against |
|---|---|---|
| The verdict | All other results are there | 5.6 MB/s through etcd, and to every node |
| A track, fed by builders | Files and fetch exist | Its verdict could be of another attempt than the frames', with other modules |
| A new part beside modules and parity | Readers would get only the curves | Layouts, sealing, repair and adoption would all have to know it |
| Each module's own sums, in its annex | It follows `--modules` | About 13 times the bytes, and every reader must add modules up |
| **The whole curve, in the annex of the train's first module** | Parity, repair, adoption and the archive need no change | `fetch --no-frames` reads that module's frames too |

None but the last was built. A fetch copies the curves into DA02, beside the other results. It reads the pieces from the folder that it has just written where it can, so a single module's frames do not cross the network twice.

Curves are of counted photons, and not of corrected ADU. Those have 16 bits, which a JUNGFRAU's second gain stage overflows.
A counter's frames take the vector path only if they fit it. Fractions, counts over 65,533 and saturated pixels go one by one.
