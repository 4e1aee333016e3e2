# A method and a code for each segment of a frame

**Problem.** A JUNGFRAU's frame got one code for each plane, though its light falls from the beam outwards, and a constant high plane cost 13 bits for each 258 pixels.
A trial with a code for each 32 rows, and runs among the literals, stored 3% to 15% less of most measured frames. But it wrote 30% slower, and `ChunkDecoder` read it at a fifth of its speed.

## Where the gain is

Ratios calculated with the best Huffman code for each block, on a few chunks of 512 × 1024 from each set.

| Frames | One method a plane | One for each 128 Ki pixels | Each 32 Ki | One a plane, with runs of 32 or more among literals | With any runs |
|---|---|---|---|---|---|
| JUNGFRAU, offset | 1.43 | 1.44 | 1.43 | 1.43 | 1.43 |
| JUNGFRAU, photons | 6.61 | 6.74 | 6.72 | 6.73 | 6.78 |
| CSPAD, offset | 2.70 | 2.83 | 3.02 | 2.86 | 2.86 |
| CSPAD, photons | 6.70 | 7.11 | 7.64 | 6.82 | 6.94 |
| PILATUS | 5.14 | 5.37 | 5.58 | 5.93 | 6.01 |
| PILATUS, thinned | 10.5 | 10.9 | 11.6 | 14.0 | 15.4 |
| JUNGFRAU, 0.017 photons a pixel | 34 | 34 | 34 | 73 | 85 |

Nearly all that runs gain is in two places: planes that are written as runs anyway, where deflate's fixed code was the waste, and the gaps between a PILATUS's modules, which a single module lacks.
So blocks stay pure, and the vector loops of both the encoder and the decoder go on working.

## The design

- A plane is planned in **segments of 64 Ki bytes**, by the planner that used to plan whole frames. Neighbours with the same plan share a block. A frame of 512 × 128 is one segment, and the synthetic ones kept their sizes.
- Runs that are mostly of 0x00 or 0xFF have **a prepared code** of their own, in which 258 pixels take 3 bits.
- A block ends only where a segment does. The decoder's AVX-512 lanes cannot see the end of a block, so they go to the end of a segment and look. Older chunks are such chunks too.
- Where low bytes are stored, **the planes take turns**: coding one segment's high bytes hides the fetching of the next segment.

## Results

Both versions in one process, taking turns, with a new encoder and decoder for each 8 frames. Frames come from memory. Medians of 44, in GB/s, on one core of an Ice Lake Xeon at a load of about 45,
which halves some rows: compare only within a cell. Each is 0.6.0 → now. `bench_chunks` measures the same for one version.

| Frames | Ratio | Writes, AVX2 | Writes, AVX-512 | Reads, AVX2 | Reads, AVX-512 |
|---|---|---|---|---|---|
| JUNGFRAU, raw | 1.380 → 1.384 | 1.66 → 1.76 | 2.38 → 2.56 | 1.21 → 1.07 | 1.39 → 1.29 |
| JUNGFRAU, offset | 1.409 → 1.413 | 1.53 → 1.70 | 2.28 → 2.58 | 1.22 → 1.14 | 1.67 → 1.49 |
| JUNGFRAU, photons | 6.56 → 6.78 | 3.31 → 3.43 | 4.45 → 4.80 | 1.83 → 1.76 | 2.22 → 2.04 |
| CSPAD, offset | 2.57 → 2.90 | 2.40 → 2.04 | 3.23 → 2.93 | 1.38 → 1.10 | 1.42 → 1.10 |
| CSPAD, photons | 6.36 → 7.27 | 2.29 → 2.11 | 3.50 → 3.25 | 1.20 → 1.03 | 1.57 → 1.23 |
| PILATUS | 4.93 → 5.48 | 1.58 → 1.49 | 3.59 → 3.79 | 0.87 → 0.89 | 1.54 → 1.61 |
| PILATUS, thinned | 10.2 → 11.7 | 3.04 → 2.95 | 3.17 → 3.09 | 1.70 → 1.53 | 1.46 → 1.30 |
| JUNGFRAU, 0.017 photons a pixel | 25.6 → 72.1 | 2.17 → 2.10 | 2.53 → 2.36 | 1.47 → 2.00 | 1.62 → 2.18 |
| JUNGFRAU, drawn dark | 1.972 → 1.972 | 1.78 → 1.68 | 3.07 → 2.87 | 0.97 → 0.92 | 1.40 → 1.28 |

So lit JUNGFRAU frames are written 4% to 13% faster, and a CSPAD's, whose panels each want a code, 7% to 15% slower. Reading costs up to 12% more, and a CSPAD's up to 23%: it builds more tables, and each segment has a tail.
A new encoder for every frame changes a JUNGFRAU's ratio by 0.1%.

| Step, on JUNGFRAU offset frames | Writes, AVX2 | Writes, AVX-512 | Ratio |
|---|---|---|---|
| 0.6.0 | 1.61 | 2.23 | 1.409 |
| Segments | 1.47 | 2.13 | 1.417 |
| And the planes take turns | 1.59 | 2.34 | 1.417 |
| The same, prefetching the output of stored bytes | 1.61 | 2.39 | 1.417 |
| Turns, and low bytes are stored from 7.7 bits on, not 7.8 | 1.76 | 2.45 | 1.413 |

## Wrong guesses

- I took the AVX2 decoder's loss of a third for its tables. Its last lane ran past the segment's end, and was thrown away whole. Those lanes do see the end of a block, so they may now run on.
- Keeping a tile's low bytes in L1, and not in the plane, was to pay for the planning. It gained about half of that. The turns did the rest.

Not built: short runs among literals. They would gain about a tenth more at 0.2 photons a pixel, where a Huffman code cannot go under one bit, but neither side's vector loops could take them.

The step from 7.8 to 7.7 bits has a price in a narrow band. Drawn frames of 12 photons a pixel, even all over, whose low bytes probably lie in it, went from 1.652 to 1.643. Drawn noise, raw or offset, stayed within 0.05%.
