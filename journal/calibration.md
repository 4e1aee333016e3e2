# Calibration, hits and retuning

`common-mode.md` and `constants.md` replace what this says of the chip's median, and of partial trains.

## Constants

Real facilities keep noise and a mask for each pixel and memory cell. That would at least double the
738 MB that every builder loads, and 32 dark trains give each cell's noise to only 12%. So noise, gain
and mask are kept for each pixel, pooled over cells. A cell that is bad alone is not found.

The gain goes into the dark run's constants, rather than beside them. One checksum then pins all that
made a run, and the gain is as durable as the offsets with no new kind of stored object. The price is a
new dark run for each new gain file.

Corrected values are rounded to whole ADU, which adds 0.3 ADU to a noise of 9.5. In return a chip's median
is found by counting 16-bit values, in a few passes outwards from zero, and NumPy gives the same bits.

## Keeping hits

Whether a frame is a hit is known only when every module has delivered it. A builder could hold the raw
frames and encode only the hits, or encode all and copy the hits' chunks. I chose the second: every
mode then shares one path, and viewers can still see the blanks. It spends the encoder's time on frames
that are dropped. I did not build the first.

The default threshold is a share of the pixels, so that it holds for any detector and for a partial
train. By the synthetic model's figures, a blank has at most 0.6% lit (1.2% with only an inner module) and a hit
at least about 1.35%.

## Retuning

The catalog orders retunings and verdicts, so it can refuse a verdict from the wrong tuning. The
coordinator also adopts attempts from what storage holds, and there is no result to check then. So the
tuning's revision is the top 16 bits of the attempt's ID, which every piece already carries.

Refusal alone would lose a train that only its builder still holds. If the run keeps all frames, the
pieces do not depend on the tuning, so the builder drops the result and keeps the train. A run that
keeps hits at first lost the train. Refusing late retunings cannot prevent that: the catalog has no
clock, an append can commit at any time, and a builder can hear of a timely one late. So the catalog
accepts the older tuning's frames without a result, and the run says so. Letting
a stale verdict postpone the retuning would also close the gap, but the train that the user was told would
then no longer be the one where the change takes effect.

## Against the textbook

The NumPy reference follows the same page as the code, roundings included, so it could share a mistake. A second one takes only the
usual order of steps, in float64 with true medians. On the synthetic detector with 12 dark trains, 0.006 to 0.009% of the stored counts
differ from it, all by one photon and all within 1.5 ADU of a half photon. The noise, an RMS about the median, is 2.4% below the sample
standard deviation. It is pooled over frame positions, as is the mask, so one bad memory cell of a pixel is not masked by itself.
