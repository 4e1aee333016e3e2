# The peer

## The problem

CPU-seconds per GB mean little alone. `bench/peer` runs the pipeline that facilities commonly use on
the same sources, offsets and node counts, and prints the same figures as `bench/record`. A slow
peer would flatter Trainline, so each open choice goes the peer's way.

## The pipeline

Front-ends push to builder *ID modulo N* over ZeroMQ, without copying, from a buffer of 2 s. Builders
subtract the offsets, apply bitshuffle-LZ4 and push to writer *module modulo W*. Writers call
`H5Dwrite_chunk`. A fragment is saved after `H5Fflush` and `fdatasync`. Afterwards every saved pixel
is decoded and compared with the source.

| In its favour | |
|---|---|
| Less work | No parity, checksums, ledger or control nodes. Builders pass each message on without assembling the train |
| Memory | malloc keeps what it has, in huge pages. Slots are freed in any order |
| Network | Cubic, as in Trainline |
| Disk | A thread for each file syncs, one sync serves all fragments that wait, and clean pages are dropped. Debian's libhdf5 has no direct I/O driver |
| Warm-up | As many untimed trains as Trainline gets |

## Tuning

On a 32-core AMD EPYC (Zen 5) VM. Other jobs kept its load between 40 and 90 throughout, so these
single runs rank the options roughly, and overstate what the peer costs on a quiet machine.

Debian's bitshuffle and the hdf5plugin wheel stop at SSE2. Built from source, hdf5plugin's uses
AVX-512. GB/s on one core, without the subtraction:

| Pixels in a block | 2,048 | 4,096 (the default) | 8,192 | **16,384** | 32,768 |
|---|---|---|---|---|---|
| Debian's | 1.31 | 1.56 | 1.84 | 1.94 | 2.01 |
| **Built for this CPU** | 1.70 | 1.96 | 2.38 | **2.64** | 1.00 |
| Ratio | 2.47 | 2.45 | 2.47 | 2.45 | 2.41 |

CPU-seconds per GB by message size, with full-size trains:

| Message | 1 MiB | **4 MiB** | 16 MiB | A whole fragment |
|---|---|---|---|---|
| 4 Hz | 2.22 | **1.78** | 2.23 | |
| 3 Hz, before the warm-up was added | 2.30 | **2.22** | | 3.13, with 2 of 21 trains partial |

## Results

| Run | Outcome | CPU-s per GB | Trigger to saved, p50 and max |
|---|---|---|---|
| Full size, 4 Hz (2.95 GB/s), 8 s | 32 of 32 | 1.78: builders 0.80, writers 0.66, front-ends 0.32 | 0.48 s, 0.65 s |
| Full size, 6 Hz, 8 s | 48 of 48 | 1.94 | 0.88 s, 4.1 s |
| Full size, 10 Hz, 5 s | 50 of 50 | 3.06 | 8.2 s, 10.8 s |
| 64 × 64, 10 Hz, 30 s, a builder paused for 3 s | 300 of 300 | 2.71 | 0.05 s, 3.07 s |
| The same, a builder killed halfway | 4 trains lost | 2.66 | 0.05 s, 0.11 s |

A killed builder loses every 40th train from then on, and nothing records which. We expected the
pause to lose trains too. It does not: a builder gets one train in 4 s, so the pause ties up one of
a front-end's 20 slots.

The peer's ratio, 2.44, is better than Trainline's 2.32, but its files need a plugin.

## Reading the figures

- **A short run hides overload.** The builders' queues hold 80 trains, so the 10 Hz run lost nothing
  while it fell 10 s behind. A rate is sustained only if the time to saved stays flat. Give
  `--search` a run that is several times longer than the queues.
- **Compare at full size.** With 64 × 64 modules a chunk is 3 KB, and the writers' cost doubles.
- **Peak memory is a sum over processes**, so the shared offsets count once in each builder: 30 GB at
  full size.
