# Runs with fewer pulses

## The problem

A frame's position in its train was four things at once: its pulse ID, its memory cell, its row of the offsets, and its index in a piece. A run with
its own pulses needs them apart, with the dark run of full trains. Only the chosen designs were built; the others were judged by reading.

## Three numbers for each frame

| Option | Against |
|---|---|
| A smaller `Shape` for the run | Constants, buffers and dark runs are matched by shape, and the offsets would have to be cut and reordered for each run |
| Store the cell as the position, as if `--keep hits` had dropped the rest | No reader of offsets would change. But positions rise and cells need not, and pulse IDs would have to reach every reader by another way |
| **Positions stay 0 to n − 1, and each chunk's index entry gets pulse, cell and row** | A second form of the index, with 6 bytes more a frame. Runs of full trains keep the first |

So a piece says all about its frames, and sealing, repair, `open_run` and streams need nothing new from the catalog.

The row is not the cell. A JUNGFRAU's burst begins at cell 15, and the offsets go by the dark run's positions. With gain stages that only costs compression, but
without them it would subtract another cell's offsets. So a dark run records the cell of each row, and the start of a run looks the rows up once.

## The source says how long a train is

The first idea was to tell the packet sorter the run's length. But a restarted front-end reads its ring before it has heard of any run, and the live view
needs short bursts between runs. So outside known runs the sorter follows the module's frame counter: a burst that is short, and has no gap in the
counter on either side, sets the length. Inside a run the length is fixed, so a loss is never taken for a change. The front-end compares what was
delivered with the run, whatever the source.

A detector with no timing feed cannot follow. Its IDs are frame numbers divided by the length, and frames that come evenly look like bursts of one.

## Results for each frame

| Where | For | Against |
|---|---|---|
| In each piece's index | Nothing more in the catalog | Sums over modules need every module's file, and frames that `--keep hits` drops would have none |
| **In the verdict** | All modules and all frames, in the table that has the other results | 8 bytes a frame and 4 more for each region: 2.8 KB a train for 352 frames, where a verdict had about 0.3 |

Processing stages and recorded arrays already put more than that in the catalog. A batch of repeated verdicts and a range are both capped by their frames, so that
no message outgrows its limit. Whether a frame is a hit follows from its lit pixels and the tuning, and is not stored.

## Full trains in other cells

Without gain stages, full trains took the offsets by position, even if the detector named other cells than in the dark run. Such a run now gets a list of pulses
by itself, or is refused. A run that began in the dark run's cells has no list, and at first a change during it went unnoticed. There were three cases:

| The cells change in | It gave | Now |
|---|---|---|
| A run that applies constants | Frames with another cell's offsets | The front-end compares each frame's cell with that of its row in the module's own dark record, and refuses the module for that train |
| A `raw` run | The right frames, but hits and intensities from the wrong offsets | The frames are kept, and the builder leaves the train unmeasured. Refusing it would lose good data |
| A dark run | Means over two cells | Only trains in the last one's cells count |

Looking the row up for each train would keep those frames. But the front-end has packed them against the rows by position before it sees the whole pattern,
and a piece of a run without pulses has no place for a row.

## Imported constants

Imported constants go by the cell, so none of these checks applied to them. But an `offset` run stores each frame less its *row*, and without gain stages
users read that as the signal. A test that swapped two cells got frames less the other cell's pedestal.
Now one question, `goes_by_rows`, decides for admission, front-ends and builders. It is also true for such a run, unless one pedestal stands for all cells. A row that no dark run has named is the cell of its number.
`photons` and `raw` runs on imported constants stay free to change cells.

Reading showed a second fault. If cells changed during a dark run that renewed imported constants, its rows were of the first train's cells, and the catalog recorded the last train's. Both now take the last.

Constants that 0.2.0 imported do not say whether they differ by cell, so runs on them are not checked until the next import or dark run.
