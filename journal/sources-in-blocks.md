# Sources in blocks

## The problem

Each train of a source was a piece, a copy, a verdict and an entry of the log. Ten sources of one number tripled the CPU of a hall at 1 kHz. The aim was that a dozen add under 10%.

## The design

A source's program is its own front-end and builder, so it cuts its [blocks](blocks.md) alone (`src/recording/supplier/supplier_blocks.cpp`). The format of pieces and verdicts is that of the detector's blocks.

- **A block has no gaps.** A verdict decides all its trains, and one that the program has left out may still come within `late_s`. So a block ends before such a train. A source that leaves out every other train, without `train_id_step`, gains nothing.
- **A source's cell is eight of the run's.** With equal cells, a dozen sources would have as many pieces as twelve modules, and twelve times the verdicts.
- **A block also ends** after 0.3 s, at 256 kB, or when somebody waits for one of its trains.
- **A block ends as soon as one train leaves it**, as after a stop. The others are cut again. Each train remembers the checksums of all pieces that had it, since a verdict on an earlier one may still arrive.
- **Sources' verdicts wait up to 50 ms for the detector's next**, so that they share its entry of the log.

## What it gains

`bench/shift --rate 1000 --modules 18 --rows 32 --cols 64 --sources 12`, built at -O1, on 32 cores at a load of about 50. These are the cores of all nodes, without the sources' own programs. Each row is one pair of runs, with two windows of 6 to 8 s each.

| | No sources | Twelve | Added |
|---|---|---|---|
| Cells of four, and entries of their own | 1.74, 1.72 | 2.21, 2.29 | 27%, 33% |
| Cells of eight, and shared entries | 1.85, 1.81 | 2.12, 2.23 | 14%, 23% |

I did not time the last two changes apart. Another run without sources took 1.61, so the noise is as large as the gain, and **the aim is missed**. The control nodes add 0.17 cores, over half of it in the kernel. They send every entry to twelve more subscribers. Storage adds 0.04 to 0.14, the latter while it seals a chunk for each number.

## Receipts

With a detector's own IDs, a train waited for the verdict on the *next* train, in case the IDs had just gone back. But `IdWatch::doubt` never doubts what was handed in within half a period of its trigger, so that no longer waits. The program also acts on the detector's verdict at once, and not at its next tick.

At 10 Hz over UDP, a program that waits for each receipt took 0.2 s for each, and was refused after 13 to 20 trains. It now gets each about 0.125 s after the trigger, and kept up for all 40. One that hands in over half a period late still waits for the next train, and for 1.2 s at the run's last.

### Why a program that is behind stays behind

After a hold-up of 1.2 s at 10 Hz, such a program got each receipt in 0.1 s, and so stayed 1.4 s behind. After the run's last trigger, one receipt took 1.24 s, and the next train was refused. It had handed in 25 of 40.

The wait looks needless, since the train is long past and has its verdict. But it is for the time of handing in, and not for the train. An ID that is 12 behind is also just what a punctual program hands in after the IDs have gone back by 12. Only the detector's next train tells the two apart, and that comes once in a period. After a run's last train there are no more verdicts, so the program waits until the control nodes would have told of a jump: two periods and 1 s.

| Option | Result |
|---|---|
| Store a train at once if it is long past | It stores a new trigger's arrays under an old trigger. `Receipts.ALongPastTrainWaitsToSeeWhetherTheIdsWentBack` then fails |
| Trust a train that follows the program's last one | Not built. A program may skip trains and send them in any order, so this would only make the wrong train rare |
| After the run, go by the newest train that the control nodes tell of | Not built. Front-ends and programs each report every 0.2 s, so a receipt would still take two periods or more, and the program would still be refused |
| **Keep the wait** | Chosen. A program that keeps its receipts for later pays the wait once, and not for each train |
