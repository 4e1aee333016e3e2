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
though, and short copies can have it. [sign_code_search.cpp](alternatives/processing/sign_code_search.cpp)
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

Dropping the shuffle would not reach the 3.06 that the pixels' entropy allows either: deflate has no
context, so it pays for each sign twice. With a sign at exactly one bit the bound is 2.46.

## The design

A sample of up to 512 pixels picks a method for each plane: runs, signs, fitted Huffman codes, or
stored. Each method is right for any bytes, and a plane that grows is stored instead, so a misleading
sample costs only time and size.

Subtraction, shuffle and Adler-32 share one pass over a tile. The Huffman loop needs no memory
traffic, so it prefetches. With AVX-512 it looks up 64 codes, joins them into eight lanes, and packs
those with one `vpcompressb`. All paths write the same bytes.

## Making codes

At first a code came from 16,384 pixels, and took about 40 µs, where a frame takes 15. That was the
whole cost of a train of one frame, or of offsets that drift from frame to frame.

A code now starts from 2,048 pixels. It adds up the samples of the frames that it serves, and is
fitted again at 8,192 and 32,768. A piece keeps eight codes for each plane, and makes another when
misfits have cost 6,000 bits: at once for a large frame, and after several small ones.

| Also considered | Why not |
|---|---|
| Keeping codes from one train to the next | A piece would depend on what its builder had seen before. One-frame trains now reach the same ratio and 4.7 GB/s without it |
| Lengths by rounding and a greedy fill, with no tree | Within 0.002 bits of the best for 256 symbols, but up to 0.03 worse for the 64 below |
| Keeping one plan for several small frames | Not built. It needs a second encoding when a hit arrives, and only test detectors are that small |

## AVX2

AVX2 looks up 16 entries at a time. These are sketches of the low plane's loop, timed on a busy
machine, in ms for each GB of frames. The whole encoder may take 250.

| Loop | ms |
|---|---|
| Scalar, four codes to a write | 239 |
| Scalar, eight | 189 |
| Shuffles over 256 entries | 255 |
| Over 128 | 173 |
| **Over 64** | **131** |

So for smooth data each four neighbouring bytes share a length, and the table has 64 entries. In a
model of the detector that costs 0.003 to 0.014 bits a pixel. Narrow data keeps a length for each
byte, and the table covers the 64 around its peak. Two tables of bytes are enough, since a canonical
code of 260 symbols is all ones before its last eight bits. The sign groups are no such code, and
stay scalar.

## Results

`bench_codec`, one core of an AMD EPYC (Zen 5) VM, with subtraction and CRC32C, in GB/s. Frames and
offsets come from memory. The machine's load was 58 to 98, which can halve a core's speed, so each
figure is the best `undisturbed` of three runs. Those in brackets are of the first encoder, with its
large samples and scalar AVX2 loop, in alternating runs.

| Frames | AVX-512 | AVX2 | Ratio | ISA-L, in an earlier run | Its ratio |
|---|---|---|---|---|---|
| Offsets from 32 dark trains | 7.2 (6.9) | 4.1 (2.7) | 2.32 | 0.34 | 2.04 |
| From 10 dark trains | 7.1 | 4.0 | 2.30 | 0.34 | 2.03 |
| Frames of 4,096 pixels | 4.9 (3.8) | 3.3 (2.0) | 2.27 | | |
| Trains of one frame | 4.7 (1.9) | 3.1 (1.3) | 2.32 | | |
| Raw | 5.4 (5.7) | 3.2 (2.5) | 1.57 | 0.50 | 1.32 |
| Offsets wrong by 20 ADU | 5.9 | 3.8 | 2.52 | 0.47 | 2.61 |
| Offsets wrong by 250 ADU | 5.6 | 3.0 | 2.36 | 0.31 | 2.09 |
| Four photons a pixel | 5.2 (4.7) | 2.6 (1.8) | 1.79 | 0.55 | 1.60 |
| 0.5% of pixels flicker | 4.2 | 2.8 | 2.28 | 0.31 | 2.02 |
| A different drift in every frame | 4.9 (3.4) | 3.4 (2.0) | 2.76 | 0.49 | 2.74 |
| Pure noise | 5.7 | 4.9 | 1.00 | 1.3 | 1.00 |

The portable path makes 1.4. Ours stays. The loser is
[library_encoder.cpp](../bench/codec/library_encoder.cpp), which `bench_codec` still measures.

- AVX2 reaches 4 GB/s only on the usual frames and an undisturbed core. Its loop is bound by about
  85 vector operations for 32 pixels, and bright frames need it for both planes.
- Each chunk carries its two block headers, which lowers small frames' ratio.
- Data that does repeat, such as a test ramp, compresses less than it would with a library.

Decoding uses ISA-L: 0.54 GB/s for offset data and 1.4 for raw. libdeflate 1.14 made 0.44 and 0.92,
and zlib 0.29 and 0.54.

## Cold offsets

A builder has just received its pixels, but last used its offsets seconds ago. Measured that way, with
16 modules, encoding took 113 ms per GB, and 92 with everything in cache. Huge pages, and one frame
or eight from a module at a time, changed nothing. Prefetching two tiles ahead, into L2, gained about
4%. Offsets as a byte each over a per-pixel base could save at most half of the rest, before the
cost of their exceptions, and were not built.

## Parity and checksums

A kernel of our own stays only if it is twice as fast as the library's.

| Job | ISA-L 2.30 | Ours | Kept |
|---|---|---|---|
| 16+3 parity of pieces in cache, in GB/s of frames | 53 to 71 | 177, with GFNI | Ours |
| The same from memory, which is then the limit | 17 to 26 | 30 to 36 | |
| CRC32C of a frame in cache, in GB/s | 54 | 84, by [hybrid_crc.cpp](alternatives/processing/hybrid_crc.cpp), and tuned to one CPU | ISA-L's |

## The synthetic source

A third of its profile was in passing its arguments by value, probably waiting there for the last
call's stores. Without that copy, and with its output prefetched, it makes 9.3 to 10.2 GB/s, against 6.2
to 8.2, and the same values.

## Wrong guesses

- The Huffman loop looked bound by its long chain of dependent steps. Splitting it in two gained only
  5%. Tiles of 4,096 pixels, fewer stalls around each call and prefetching the output gained 15%.
- A frame of one tile had nothing to prefetch. Running on past the frame's end took 64 × 64 frames
  from 3.0 to 4.4 GB/s.
- Reusing one tile for the low plane, to keep it in L1, gained 3%, and was dropped. Queueing AVX2's
  scattered stores gained nothing.
- Cutting a Huffman tree to 14 levels afterwards lost about 0.01 bits a pixel. Giving rare bytes the
  weight of the longest code beforehand won back what sharing lengths costs.
- The dark median's sorting network was left to the vectoriser. GCC made branches of it, and a
  module took 20 s. With SSE2 written out it takes 2.7 s, about half of that in inflate.

## For 0.3.1

On a shared Zen 5, old and new kernels took turns in one process, 16 frames at a time, because separate runs there differ by half. Figures are medians, in ms for each GB.

| Change | Before | After |
|---|---|---|
| AVX2's Huffman loop in three passes, with shuffles for shifts and masks. The whole encoder: differences; cold offsets; bright frames | 474; 475; 775 | 436; 445; 705 |
| Packing finds eight blocks' widths at once: AVX2; AVX-512 | 114; 116 | 107; 99 |
| With AVX-512, a table for each width moves a whole block: packing; unpacking | 133; 44 | 115; 39 |
| The meter spreads a 32-bit mask with shuffles, with AVX2 | 41 | 33 |

Parity has an AVX2 kernel that prefetches. In a hall's profile it took 44 to 48, as ISA-L's AVX-512 loop had. It was not timed against ISA-L's AVX2 loop, so it has not been shown to be twice as fast.
Queueing the scattered stores and summing two vectors at once gained nothing. With the join in the last pass, bright frames seemed slower.

Trains that a builder has at once now share their codes, so a piece does depend on what its builder has seen. Pieces are named by their attempt, and nothing compares those of two.

Signs use only two kinds of copy, [for the reader's sake](reading.md#signs-without-a-table). The ratio fell from 2.32 to 2.313, with 10 dark trains from 2.30 to 2.293, and with offsets wrong by 20 ADU from 2.52 to 2.48.

**No gain showed in a whole hall of full-size trains.** On a quiet Zen 3, 2a48821 took 1.59, 1.73 and 1.75 CPU-s per GB, and f3bd1d3 took 1.54, 1.58 and 1.66, in alternating runs of 8 s.
Release 0.3.0 had taken 1.58 against 1.72 and 1.67, in runs of 16 s. Storage and control rose as much as the builders, so the shorter run may be the cause, but a loss has not been ruled out.
Half of the peer's CPU is out of these kernels' reach. With AVX-512, pixels and packing take 0.5, and the kernel's sends and receives 0.35, before any disk or control node.

## Later

[Large frames are now planned by segments](codes-by-segment.md).
