# Reading blocks, and long runs

## Which frames a file names

A block's piece is stored before its verdict, and is never cut ([blocks](blocks.md)). So the file must say which of its frames count.

| Way | Why not |
|---|---|
| Give the layout a ledger row for each train | A row copies a digest for each module, and storage would make all rows again for each module's file |
| List the frames to leave out | `open_run` has only the seal. It could not tell which of two overlapping pieces has a train, nor a trimmed frame from one that is out of step |
| **List the stretches that count** | Chosen. A healthy block is one entry. A single train needs none, so the seals of runs without blocks keep their bytes |

The same list serves a `fetch` that begins or ends within a block: it trims the verdict further, and copies the piece whole. So the piece keeps the checksum that the ledger has.

`fetch`, `verify` and `export` move pieces, so they go by verdict and count trains with `saved_trains`. Whatever shows a train to a user takes rows.
A stream's worker is dealt a whole block, since dealing single trains would send its pieces once for each.

We first left the block length out of the seal. `salvage` without a catalog then refused its own made-up run, whose verdicts were longer than its cells.

## Memory

`fetch` kept every verdict until it wrote DA02, and then every column.

| Way | Why not |
|---|---|
| Several DA02 files | EXtra-data takes the keys and widths from one file for all, and a late stage or region changes them. Earlier files would have to be written again, under the rules for resuming and following |
| **One file, written 32,768 rows at a time** | Chosen. The ledger waits in a file with no name. One pass finds the keys and widths, and a second writes |

That alone left `fetch` at 322 MB for 150,000 trains and 569 MB for 600,000, since each of 24 open batches held its range's ledger. Batches and the ledger's read-ahead are now limited by their trains too.
`open_run` kept a map entry and a Python integer for each train. It now keeps ranges, and makes `trains` when that is first used.

Peak memory in MB, for one module of 8 × 32 pixels, blocks of 256 and files of 16,384 trains. Each was run once, on a busy machine.

| Trains | `fetch` | `verify` | `ledger` | `open_run` and one frame |
|---|---|---|---|---|
| 300,000 | 303 | 72 | 84 | 58 |
| 1,200,000 | 306 | 71 | 76 | 58 |
| 1,320,000 single trains, before, in another hall | 1,422 | 37 | 46 | 197 |

`salvage` of both runs took 538 MB.

These still grow with the run: DA01's values and columns, `OUT_OF_STEP`, and a further source's trains in `ledger` and `open_run`. Opening a run still reads one seal for each range.
