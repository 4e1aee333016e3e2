# The live path

## The problem

Every frame must be measured, a viewer must see a train within a second, and neither may cost a
train. The measuring may add a tenth to the main job's CPU, which is about 0.1 CPU-s per GB.

## Measuring

All figures are from `bench_processing` on one core of a shared machine, in ms for 0.185 GB. The load
differed between rows, so each has its own baseline.

| An offset run's builder work | Without measuring | With | Added, in CPU-s per GB | Load |
|---|---|---|---|---|
| Plain loops, as first written | 34 | 246 | 1.15 | 87 |
| The same with `-fno-trapping-math` (`alternatives/processing/no-fused-kernel.patch`) | 48 | 71 | 0.12 | 74 |
| One fused pass in intrinsics (`glance.cpp`) | 38 | 43 | 0.025 | 27 |
| The same, as the median of three | 33 | 42 | 0.044 | 57 |

I guessed that the compiler would vectorise the plain loops, and shipped them before I had a
benchmark. GCC 12 vectorised the `photons` variant of one template and not the `offset` variant, where
it would not run a float multiplication for masked pixels. Every test passed, as the values were right.

The fused pass leaves out common mode, which is σ 3 ADU against a lit threshold of 46. It gives up on a
frame with a pixel more than 32767 from its offset, and the general loops then count what is clipped.

A module's float gains are twice the size of its frame, and those of 16 modules do not stay in cache.
Without a gain file they are all 0 or 1. In alternating runs the pass added 0.023 to 0.034 CPU-s per GB
with bits, and 0.057 to 0.069 with floats. It is now bound by reading the frame and its offsets again
from L2, which only merging it with the encoder would save.

## Getting frames to viewers

| Option | Against it |
|---|---|
| Builders push a preview of each train | A frozen viewer needs a queue with a policy, and the bridge needs other frames than the console |
| Keep corrected copies as frames arrive | The brightest frame is known only at the end, so all 738 MB would be copied |
| Send compressed chunks | Every viewer would need the constants |
| **Push only results, under a lease. Decode the frames that are asked for from the newest train's pieces** | Decoding runs at about 0.5 GB/s, so a preview costs about 4 ms and 64 frames about 0.3 s, off the loop |

I built only the last. The viewer chooses positions from the lit counts, so builders need no notion of
a selection. Equal requests that wait together share one decoding.

Frames first travelled as the Corrector's int16 ADU. That clipped raw values above 32767, and corrected ones
too, and made photon counts fractional unless `adu_per_photon` was whole. When the replay input's few
extreme pixels failed two tests now and then, I fitted the tests to the clipping, which was wrong. Raw
values and a mark for "none" need 65,537 codes, so frames now travel as float32, at twice the bytes.
The bridge sends that buffer on as it is. `test_live.py` has a source that is extreme in every frame.

## Between runs

Front-ends could have sent samples unasked, but they would need to know who is watching. Instead the
builder whose turn it is asks them. Samples take no grants: a burst of 2 MiB from each front-end can
overflow a switch queue, but only while no run is open, and TCP mends it.
