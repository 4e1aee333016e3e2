# The encoder

## The problem

Files must open in plain h5py, so a chunk is shuffle and deflate. With ISA-L, the fastest packaged
deflate, builders took 5.0 of the hall's 7.2 CPU-seconds per GB (`bench/record`, 64 × 64 modules),
and the ratio was 2.04. The aim was 4 GB/s a core at a ratio of 2.3.

After the offsets are subtracted, a frame is noise around zero. The low bytes have 5.42 to 5.50 bits
of entropy, depending on the module. The high bytes are 0x00 or 0xFF, at 1.0 bit. There are no
repeats, so a general compressor spends its time on a search that finds nothing useful.

A ratio of 2.3 allows 6.96 bits a pixel. The low plane takes about 5.52 with Huffman's rounding and
its header, which leaves 1.44 for the high one.

## The high plane

Deflate cannot give both signs one bit, because the end of the block needs a code too. Codes of 1
and 2 bits make 1.48 a pixel, and a ratio just under 2.3. They leave a quarter of the code unused,
though, and short copies can have it. [sign_code_search.cpp](alternatives/sign_code_search.cpp)
tries every such code, with the shortest spelling of each group of signs:

| Signs in a group | Earlier signs that a copy may use | Table entries | Bits a pixel |
|---|---|---|---|
| 8 | 0 | 256 | 1.396 |
| **7** | **1** | **256** | **1.384** |
| 8 | 1 | 512 | 1.377 |
| 12 | 0 | 4,096 | 1.371 |
| 12 | 1 | 8,192 | 1.357 |

With 256 entries the table fits in registers, and a group is just another byte for the low plane's
loop. The high plane then needs a seventh as many look-ups. Two other ideas were not built:

- Copies of 12 signs from a hash table should reach about 1.25 bits, but need a store for every
  pixel. We estimated nearly twice the time, for 2% of the size.
- Adding a bias makes the high plane constant, but every reader would have to know of it.

## The design

A sample of 512 pixels picks a method for each plane: runs, signs, fitted Huffman codes, or stored.
Each method is right for any bytes, and a plane that grows is stored instead, so a misleading sample
costs only time and size. A piece keeps its last eight codes for each plane, and makes a new one when
the best of them wastes 50 bits more on the sample than it did when it was new.

Subtraction, shuffle and Adler-32 share one pass over a tile. The Huffman loop needs no memory
traffic, so it prefetches the next tile. With AVX-512 it looks up 64 codes, joins them into eight
lanes, and packs those with one `vpcompressb`. All paths write the same bytes.

## Results

`bench_codec`, one core of an AMD EPYC (Zen 5) VM, 512 × 128 frames from memory, with subtraction
and CRC32C. These are single runs with other jobs on the machine; a repeat differed by up to 20%.

| Frames | ISA-L: GB/s | Ratio | Ours: portable | AVX2 | AVX-512 | Ratio |
|---|---|---|---|---|---|---|
| Offsets from 32 dark trains | 0.34 | 2.04 | 1.3 | 2.6 | 6.4 to 7.6 | 2.32 |
| From 10 dark trains | 0.34 | 2.03 | | | 6.8 | 2.30 |
| Raw | 0.50 | 1.32 | 1.4 | 2.4 | 5.3 to 5.7 | 1.57 |
| Offsets wrong by 20 ADU | 0.47 | 2.61 | | | 5.3 | 2.52 |
| Offsets wrong by 250 ADU | 0.31 | 2.09 | | | 5.6 | 2.36 |
| Four photons a pixel | 0.55 | 1.60 | 1.0 | 1.6 | 5.6 | 1.79 |
| 0.5% of pixels flicker | 0.31 | 2.02 | | | 4.3 | 2.28 |
| A different drift in every frame | 0.49 | 2.74 | | | 2.9 | 2.75 |
| Pure noise | 1.3 | 1.00 | 2.1 | 4.8 | 4.8 to 5.0 | 1.00 |

Ours stays. The loser is [library_encoder.cpp](alternatives/library_encoder.cpp).

- AVX2 has no cheap look-up in 256 entries, so its Huffman loop is scalar, and it misses 4 GB/s.
- When every frame needs a new code, making codes takes most of the time.
- Each chunk carries its two block headers. At 64 × 64 they lower the ratio to 2.28.
- Data that does repeat, such as a test ramp, compresses less than it would with a library.

Decoding uses ISA-L: 0.54 GB/s for offset data and 1.4 for raw. libdeflate 1.14 made 0.44 and 0.92,
and zlib 0.29 and 0.54.

## Wrong guesses

- The Huffman loop looked bound by its long chain of dependent steps. Splitting it in two gained only
  5%. Tiles of 4,096 pixels, fewer stalls around each call and prefetching the output gained 15%.
- A frame of one tile had nothing to prefetch. Running on past the frame's end took 64 × 64 frames
  from 3.0 to 4.4 GB/s.
- The dark median's sorting network was left to the vectoriser. GCC made branches of it, and a
  module took 20 s. With SSE2 written out it takes 2.7 s, about half of that in inflate.
