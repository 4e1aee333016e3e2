# Ice rings, and other parts that the search leaves out

A blank with rings of ice had hundreds of spots, and so was kept. The only remedy was a mask in the constants, which also erases those pixels in a `photons` run.

| Way | For and against |
|---|---|
| Search everything, and drop the spots that lie in a ring | It costs nothing on frames without ice. But with ice the search takes 17 to 31 ms for a PILATUS 6M, not 3, and finds the frame `crowded`, which keeps it |
| Mask the rings' pixels before the search (chosen) | It is what DIALS does, so the verdicts can be the same. With ice it takes 5 to 7 ms. Without, it takes 6 where it took 3, and 1 more to set the mask |

The limits are part of the tuning, since ice comes and goes within a run. The geometry is the run's. A mask takes 20 ms a megapixel to make, once for each tuning.

## Against DIALS

Six measured thaumatin frames, and four of them with simulated rings of 30 photons at ten of ice's spacings, smooth or in grains of 2 × 2 pixels.
DIALS from conda-forge ran its default threshold with `ice_rings.filter`, and strong pixels were joined by SciPy. Both leave out 14.3% of the pixels, with the gaps.

| Frames | DIALS's spots | Ours | Ours with no mask |
|---|---|---|---|
| 1, 3, 15 and the thinned one | 295, 1366, 48, 95 | 303, 1391, 48, 95 | 319, 1446, 52, 100 |
| The blanks 16 and 17 | 0, 1 | 0, 2 | 0, 2 |
| The blanks, with rings whose σ is 0.0003/Å² | 0, 1 | 0, 2 | 227 to 2374 |
| 15 and the thinned one, with those | 48, 95 to 98 | 48 to 49, 95 to 98 | 274 to 2557 |
| The blanks, with rings whose σ is 0.0005/Å² | 657 to 1351 | 862 to 2182 | 259 to 2045 |

All 22 verdicts agree. The last row is wrong in both programs: the rings' tails reach past the mask, and its edge makes spots of them. A width of 0.004 gives 0 and 2 again, so the width can be tuned.

## The speed of the search

With no limits, and AVX-512, on a machine with a load of 50: 4.3 GB/s on the hit with 52 spots, 3.2 on those with 100 and 319, and 1.4 on the one with 1,446. Blanks took 4.0 and 4.6.
With ice rings left out it is 1.8 to 2.0 on the first three. The aim of 3.5 GB/s for hits is so met only for the weak one.
