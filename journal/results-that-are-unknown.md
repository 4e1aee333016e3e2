# Results that depended on the run, or stood for nothing

Models that tested 0.4.0 found these. The tests are in `tests/system/processing/test_true_results.py`.

## Which frames `--keep hits` keeps

Under a common mode of -0.45 photons, a `photons` run kept frames that an `offset` run threw away. Only the first subtracted common mode before it counted lit pixels.
The corrector decided that from what the run stores.

| Option | Measuring, CPU-s for each GB | |
|---|---|---|
| Subtract it in no run | 0.023 to 0.025, or 0.011 to 0.018 from packed differences | The same frames in every run, but the wrong ones |
| Subtract it in every run | 0.12 to 0.15 | The main job would pay for a figure that decides nothing |
| Subtract it where something cannot be undone | The first for lossless runs, the second for the rest | **In use** |

The times are three alternating runs of 0.4.0's release build on one cached frame of 512 x 128 with 0.02 photons a pixel, on one core of a busy AMD EPYC.

`RunSettings::applied_conversion` is now the one place that decides, and the corrector does as it is told.
The price: under a large common mode, the hit rate shown between runs and in a lossless run differs from the share that `--keep hits` keeps.

## What was not measured

With gains and no pedestals, files said `known` 1 and `hitRate` 0. The same kind had more cases: a frame in a cell with no constants was a blank in the hit rate and a zero in the mean
intensity, `live` gave it 0 lit pixels, and a stream of hits left it out.

`TrainResult::frames` now counts only frames that were measured, and a module that has none is missing. Every rate and mean already divided by that field.
A frame that only some modules could measure counts as unknown even if those show a hit. Counting it would bias the rate, since its blanks cannot be counted.

## Values that are cut for a stage

Stages get int16 ADU, which is 64 photons of a JUNGFRAU. Values beyond that were added to `clipped`, so adding a stage made the summary call good counts unknown. They now have a count and a sentence of their own.
Stages also got a JUNGFRAU's error words as 32767, as if they were light. They are now masked.

Stages still see bright pixels cut. Floats would double the memory that each train takes for them. A second, sparse plane would take as much with bright frames. Neither was built.

## Common mode on a bright chip

[No estimator can tell](common-mode.md) a chip with no unlit pixels from a darker one that is shifted up by a photon. The estimator can tell when it is in that position.
If its zero peak were made of photons, shot noise would put at least p(0)² / 2 p(1) pixels in the peak below. With 12 or more of those missing the zero is certain, and otherwise the chip is doubtful.
A sparse chip passes on a bound from the two counts that were already made.

| Option | Why not |
|---|---|
| Store a doubtful chip's counts as unknown | It erases every bright ring, to avoid an error of one photon that most detectors never make |
| Subtract nothing from it | The error is then the whole shift, and never less |
| Count such chips for each frame | **In use** |

`CommonMode.IsRightOrDoubtful` tries 1,331 chips, from no light to 100 photons a pixel, shifted by up to 4.5 photons.
