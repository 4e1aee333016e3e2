# Packing at the source

## The problem

On separate machines a raw train needed about 2 s to enter a builder, which is all that a front-end's buffer holds, and
TCP was most of the CPU. A front-end has spare cores. Frames are mostly noise of 10 ADU around their offsets, in 16 bits.

All figures here are from one 32-core Zen 5 machine that others were using, at a load of 30 to 70. A busy sibling thread can
halve a core's speed, so small differences mean nothing. "AVX2" is that path on the same machine. Its checksums and parity
still use the libraries' AVX-512 code.

## Three ways

`bench_packing` times the per-pixel work of an `offset` run at both ends, without sockets, in ms for each GB of raw frames.
Each figure is the best of 10 rounds. Where there are two, they are from two runs, about 20 minutes apart. Between them the AVX-512
kernels lost their branch on the width.

| Way | Shrinks by | AVX-512: front-end | Builder | AVX2: front-end | Builder |
|---|---|---|---|---|---|
| No packing | 1.00 | 43, 41 | 175, 205 | 45, 51 | 352, 326 |
| **Light code, against the offsets** | **2.49** | 89, 126 | 161, 227 | 99, 125 | 336, 389 |
| The same, if the builder makes raw frames again | 2.49 | 90, 124 | 221, 244 | 105, 114 | 384, 393 |
| Light code, against the frame before | 1.83 | 154, 89 | 256, 203 | 159, 171 | 434, 471 |
| Storage encoder on the front-end | 2.31 | 144, 161 | 2,296, 2,557 | 313, 315 | 2,388, 2,355 |
| Bright frames: no packing | 1.00 | 43 | 253 | 44 | 452 |
| Bright: **light code** | **1.27** | 117 | 208 | 140 | 392 |
| Bright: storage encoder | 1.24 | 231 | 1,234 | 368 | 1,319 |
| Noise: no packing | 1.00 | 42 | 419 | 44 | 597 |
| Noise: **light code** | 1.00 | 48 | 444 | 53 | 600 |
| Noise: storage encoder | 1.00 | 211 | 697 | 242 | 794 |

The storage encoder loses on both counts. Its chunks are larger than the light code, because deflate spends 1.4 bits on each
high byte. And a builder must inflate every chunk to find hits, which costs ten times all its other work. It would win only in
a run that measures nothing. It was built only as this benchmark, and never into a hall.

Without sockets, the light code costs 30 to 140 ms a GB more than none. With them it is cheaper, even on loopback. These are
alternating runs of `bench/record --modules 4 --rows 512 --cols 128 --rate 5 --seconds 8 --builders 4 --storage 4`, with and
without [no-packing.patch](alternatives/processing/no-packing.patch), in CPU-s per GB:

| | Front-ends | Builders | The whole hall |
|---|---|---|---|
| AVX-512, no packing | 0.18, 0.19, 0.20 | 0.61, 0.64, 0.66 | 1.20, 1.23, 1.31 |
| AVX-512, light code | 0.19, 0.20, 0.22 | 0.45, 0.47, 0.52 | **1.04, 1.05, 1.17** |
| AVX2, no packing | 0.18, 0.20, 0.18 | 0.80, 0.91, 0.73 | 1.38, 1.56, 1.28 |
| AVX2, light code | 0.20, 0.20, 0.20 | 0.65, 0.71, 0.58 | **1.27, 1.31, 1.15** |

That is 8% to 15%. The patch flatters packing a little: its frames are cut between messages, which costs a copy that the
released 0.1.0 did not make. In one pair of runs against 0.1.0, front-ends and builders together took 0.66 against 0.71.
So packing pays for itself on one machine, but cannot by itself bring AVX2 to half of the peer's CPU. The AVX2 encoder,
at about 300 ms a GB, is still the largest part.

On [separate machines](separate-machines.md#three-runs-of-each-row) it more than doubles the hall's rate.

On the scale model of 10 GbE, a front-end's pause of 1.5 or 1.8 s now costs nothing. On noise it made 3 and 9 trains partial.

## The reference

The dark offsets pack best, but a front-end had none, and a builder might lack them.

- A front-end fetches its module's constants from storage, as builders do.
- It uses them only in runs that need constants. A builder declines those runs' trains until it has the same constants, so
  packing adds nothing to wait for. A `raw` run could pack better against the newest offsets, but would then depend on them.
- Otherwise, or until they have come, it uses the frame before. The last train would give 2.3, but then one lost
  fragment would spoil the next.

## The code

Blocks of 32 pixels, each with its own width. The first code stored each block as bit planes
([bit_planes.cpp](alternatives/processing/bit_planes.cpp)). With GFNI that is three instructions, and needs no sum across lanes to find the width.
But AVX2 has to transpose with shifts and masks, 18 operations each way. Plain fields of the same width are the same size.
The kernels alone, in ms a GB, best of several runs:

| | Pack, reference in cache | Pack, reference from memory | Unpack |
|---|---|---|---|
| Planes, AVX-512 | 33 | 64 | 24 |
| Fields, AVX-512 | 60 | 70 | 27 |
| Planes, AVX2 | 72 | 82 | 71 |
| **Fields, AVX2** | 57 | 67 | **22** |

Fields cost AVX-512 about 10 and save AVX2 about 65. The roofline of packing is one core's read of the offsets from memory, about
60. Prefetching into L2, or further ahead, changed nothing that the noise would show.

- Against the frame before, widths hover around 8, where the layout changes. A branch on that made AVX-512 pack at 154. Without it, 89.
  AVX2 keeps the branch, as both sides would cost it 7 more operations a block.
- `pext` would pack fields in one step, but is microcoded on Zen 2, which is just the kind of machine that has only AVX2. Not built.
- A frame that does not shrink is sent as it is, and so are the next 15. Noise thus costs a sixteenth of a packing pass.

## Skipping the offsets on the builder

An `offset` run stores the very differences that were packed. So the builder compresses and measures those, and no longer reads
738 MB of offsets for each train. That gains 17 to 60 ms a GB with AVX-512, and 4 to 48 with AVX2 (rows two and three above).

The corrector needs raw values to count pixels at the ceiling, and a difference may have wrapped. Each frame's header therefore has the
largest of its values and offsets. A frame that reaches the ceiling takes the old way, and so do all frames if there is a gain file.

## The stream and the buffer

Checksums used to travel in the messages, and the frames behind them by `vmsplice`. With the checksum inside the stream, a page that is
reused before the kernel has read it holds a record that is sound, but of another train. So the checksum covers the train, the module, the
position and the offsets' CRC.

A fragment's size is known only at its end, so it grows in pages of up to 2 MiB. The buffer counts those pages. A fragment of noise is
12 bytes a frame larger than a raw one, and still counts as one slot, so the buffer never holds fewer than it did.

## Bright frames

They had to shrink 1.27 to 1 both ways. Light is never negative, so it wastes the sign bit of the light code, and
uniform light gives 1.22 and 1.33 (worked out, not run). Lighting four stretches in five closes the gap: the light code gains from
the dark ones, and the encoder's one table does not. It gives 1.27 and 1.24. Making and packing them takes 0.16 of a core at a
module's 461 MB/s with AVX2.
