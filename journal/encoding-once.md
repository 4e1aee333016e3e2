# Encoding once: the fragment is the piece

## The problem

In 0.6.0 a front-end packed each frame, and a builder unpacked it, corrected it and deflated it, on one thread. With measured
JUNGFRAU frames that path cost 2.7 to 3.6 CPU-seconds for each GB, and a builder stopped at 0.5 to 1.6 GB/s. For each train a
builder also zeroed a frame and scanned the constants anew, which at one image a train was the largest item in its profile.

Packing and deflate shrink `offset` frames about equally (2.49 and 2.31 for the synthetic detector, 1.27 and 1.41 for a measured
JUNGFRAU), so the first codec bought nothing that the second would not.

## The design

The front-end does all the work that needs one module's pixels (`processing/module`). A fragment is a summary and then the piece
that storage writes. The builder checks, adds up, chooses and adds parity.

| Question | Chosen | Why, and what else was weighed |
|---|---|---|
| When to encode | After the train has been placed in a run | Encoding on the source's thread keeps a frame in cache, but gives one core, and must guess the run. Counts cannot be encoded again for another run. The price is one more trip through memory |
| Where the summary travels | As the fragment's first bytes, under credits. The offer has only its digest | With spots it can be megabytes, and offers are repeated and not flow-controlled. A builder can still read all summaries before it grants a chunk |
| Checksums | One CRC32C for each frame, made while its chunk is in cache. The piece's is joined from those, also after frames are cut out | One for the whole piece would let no byte go on to storage before the last had come, and would need a second pass after the jobs |
| A job | Up to 8 MB or 128 consecutive frames, of one train or of several, with Huffman codes of its own | A JUNGFRAU's trains then share their passes over the constants |
| A job's output | Gathered in cache, and moved to buffers of just its size | Buffers of the worst size are recycled with all their pages, so the buffer would take up to six times what it counts |

## Three traps, and one way out

A front-end may lack constants, a tuning or CPU, and stages want corrected ADU, which counts cannot give back. Each could have had
its own state: waiting for constants, a new reason for unjudged frames, pieces of two forms in one file. They got one mechanism.

A summary names its piece's *form* and its *basis*, a checksum of all that decides its numbers. The builder works out the basis
that it wants from its own catalog. If the two differ and the form is lossless, it decodes the piece and runs the front-end's code on it.

| The front-end | Sends | The builder |
|---|---|---|
| Lacks the constants | Raw frames, unjudged | Corrects, measures and encodes them |
| Has kept a train waiting for a core for a quarter of `buffer_s` | Frames less their offsets, unjudged | Measures them, and counts photons if the run does |
| Knows that stages are configured | The same | The same, and fills the stages' array |
| Had another tuning | What it had made | Measures a lossless piece again. With counts it cannot: the train has no results, and keeps every frame |

So storage only ever gets the run's own form, and no reader has to tell raw frames from counts. The basis leaves out `hit_percent` and
`min_spots`, which the builder applies, so the commonest retuning repeats no work.

Building a train again after a late retuning was to be deleted. It stays, as 12 lines: without it a change that takes one to two
seconds to commit would find frames dropped, which the manual rules out.

## Figures

`bench/udp` with one module of measured JUNGFRAU frames, on four cores of a machine with a load of 50 to 110, and with files in memory.
Release 0.6.0 was built with `-O3`, and the new code with `-O1` off the byte path. The new build also has the tiled correction and the
new codes, so this is not the gain of encoding once by itself. The load about doubles every figure, so compare only along a row.

| Run | 0.6.0, CPU-s/GB | Now | p99 to saved: 0.6.0; now (s) |
|---|---|---|---|
| `offset`, 400 Hz, two runs | 6.9, 8.3 | 5.8, 6.1 | 0.54, 0.95; 0.26, 0.23 |
| `photons`, 400 Hz, two runs | 6.8, 6.8 | 3.4, 4.0 | 0.47, 0.32; 0.18, 0.19 |
| `offset`, 600 Hz, pixels unchecked | 7.3, and it fell behind | 5.1 | 2.07; 0.67 |

The hall's peak memory was 2.6 to 3.7 GB before, and 2.6 to 7.5 GB now. In the largest run the front-end had 3.3 GB, which includes
its intake's 1.3 GB, and the storage nodes 3.5 GB. Why storage takes so much has not been looked into.

## What it costs

- A `raw` or dark run is sent as it is stored. The synthetic detector's shrinks by 1.57.
- Raw frames wait in memory for their job. A detector with its own IDs may have a train taken back from a run that was stopped, for
  the next run. A lossless fragment is decoded for that, but a `photons` run must keep the raw frames until the verdict.
- Builders still load the constants in use. Loading them only on demand would make every builder fetch them under beam, just when a
  front-end has restarted without its own.

## Wrong guesses

- A train whose counts are of another tuning first got notes without spot counts. The simulator's checker saw only missing spots, but
  the file layout refuses such notes, so the whole run could not be fetched. The counts are now stored as unknown.
- Three simulated tests failed, and none for the encoding's logic. Each had depended on its seed:

| Test | Cause | Done |
|---|---|---|
| A storage node that recovers takes its share again | Its share grew by 5% a second even with no queue. 1 seed in 40 failed before, and 2 in 21 after | It grows by 12% a second while nothing queues. Going by the node's own measure of its speed did not help |
| Trains that need seconds to enter a builder are not late | Two builders had measured their links before the test capped them, and took three trains at once. Those were truly late | The test restarts its builders |
| Giving up closes a run | The simulated operator gave the order once, and the log lost it | It repeats the order, as the command line does |
