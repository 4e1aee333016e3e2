# Reading a run: the decoder, following, and tiny trains

All figures are from a shared 32-thread Zen 5 at 2.6 GHz, with a load average of 40 to 90. They are rough. One thread's speed
there has two levels, about 1.4 apart, which seem to depend on whether the core's other thread is busy.

## The decoder

h5py read 0.17 GB/s. Our chunks are deflate, but of few kinds: a block of literals, a block of signs with copies from 1 or 2
bytes back, runs in the fixed code, or stored bytes. `ChunkDecoder` uses that.

- It recognises a block's header by its bits, and keeps that code's tables from chunk to chunk.
- One look-up gives two literals, or up to eight signs. The last two signs are part of the index, so a copy needs no code of its own.
- Chunks are independent, so six take turns. The processor overlaps their chains of look-ups by itself.

Anything else, and any chunk that it finds wrong, goes to ISA-L, which has the last word.

One module's train of noise with 1% lit pixels, in memory, best of 15, in GB of frames a CPU-second:

| Decoder | Speed |
|---|---|
| ISA-L | 0.45 to 0.56 |
| Ours, one chunk at a time | 0.84 |
| Six in turn (chosen) | 1.03 to 1.55 |
| Look-ups of 2, 3 or 4 chunks interleaved by hand ([patch](alternatives/lanes-abreast.patch)) | 1.06 to 1.56 |
| The same, with all loads before all stores, 3 to 8 abreast | 0.97 to 1.57 |

I guessed that latency was still the limit, and then that loads were waiting for stores' addresses. Both were wrong. The loop is
bound by its number of instructions, about nine a pixel by count. Adler-32 takes a ninth of the time. The piece's CRC32C already covers the
stored bytes, but Adler-32 also checks the decoder, so it stays. To get well past 2 GB/s a core would take a code that vectors can
decode, and h5py would then need a plugin.

The reader finds pieces through the file's own index, so it calls libhdf5, with its global lock, only to open a run.

End to end, a new array for each train gave 0.78 GB a CPU-second and a reused one 1.12, so the reader reuses results that have been dropped.
Calibrated reading gave 0.48 with `rint` for each pixel and new arrays, and 0.64 with vectors and reuse. Eight cores could not be measured on that machine.

## Following a run

A range's file is whole only after 25 s, and a follower needs trains within 5. There were three ways.

| Way | Against it |
|---|---|
| Grow a file in place, with new HDF5 metadata each time | libhdf5 and EXtra-data both cache what they know of a file that is open, so a reader that polls sees stale data. The metadata is written again and again |
| Short files, replaced by a whole one when the range ends | Readers that list the folder at that moment see trains twice or not at all |
| Short files that stay (chosen) | Many files: 18 every 1.5 s for 16 modules |

Only the last was built. A follower that falls behind cuts longer files, up to whole ranges. A later plain `fetch` into
another folder gives the usual few files. Each DA01 file chooses its columns' types from its own trains, so a text or array property
that is unknown for a whole file is stored there as scalar NaN.

The manifest lists a batch before its files are begun. A resumed fetch therefore cuts at the same trains, and never has to
delete anything.

## Tiny trains

60,000 trains of four 300-byte pieces took 20 s. Each piece cost five messages, a job for a thread, and a direct read of the disk.
Now up to 256 pieces of one file are read at once and travel as one piece, under the same grants. That took 3.7 to 4.6 s.
I did not profile what is left. It includes building 940 HDF5 files under libhdf5's one lock, and syncing each.
