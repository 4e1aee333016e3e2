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
| Look-ups of 2, 3 or 4 chunks interleaved by hand ([patch](alternatives/processing/lanes-abreast.patch)) | 1.06 to 1.56 |
| The same, with all loads before all stores, 3 to 8 abreast | 0.97 to 1.57 |

I guessed that latency was still the limit, and then that loads were waiting for stores' addresses. Both were wrong. The loop is
bound by its number of instructions, about nine a pixel by count. Adler-32 takes a ninth of the time. The piece's CRC32C already covers the
stored bytes, but Adler-32 also checks the decoder, so it stays. To get well past 2 GB/s a core would take a code that vectors can
decode, and h5py would then need a plugin.

The reader finds pieces through the file's own index, so it calls libhdf5, with its global lock, only to open a run.

End to end, a new array for each train gave 0.78 GB a CPU-second and a reused one 1.12, so the reader reuses results that have been dropped.
Calibrated reading gave 0.48 with `rint` for each pixel and new arrays, and 0.64 with vectors and reuse. Eight cores could not be measured on that machine.

## The decoder in vectors

That last guess was wrong too: deflate itself can be decoded in vectors. A Huffman decoder that starts inside a symbol falls into step within a few dozen symbols. So
48 lanes start at evenly spaced bits of one block, and note their positions every 8 symbols. A scalar pass then follows the true sequence. Where it lands on a noted
position it takes that lane's output, and elsewhere it decodes single symbols. A bad guess costs time, and never changes the result.

| Step | How |
|---|---|
| A code's length | Canonical codes are ordered by length, and long ones crowd at one end. Two tables of 128 bytes, the second zoomed in on that end, are exact for nearly all of our codes. They lie in registers |
| Loading bits | 16 scalar loads. A gather of 8 words took 6.6 ns here, and a masked broadcast 0.24 |
| Signs | 32 lanes, 7 bits a step. Three tables give the signs as a function of the last two |
| Adler-32 | VNNI. ISA-L's AVX2 loop took a tenth of the time, and this takes 3% |

Lanes across chunks would need no guessing, but 48 planes do not fit L2, and all would have to share one code. That was not built.

**The roofline.** This Zen 5 runs at 2.6 GHz, and does two shifts or shuffles of 512 bits a cycle. A step of 16 literals has 10 of them, which is 0.31 cycles a pixel. Loads add
about 0.1, and the lanes' overlap a tenth. By the same count signs need about 0.25, and turning lanes into rows, Adler-32 and the join 0.25. That is about 1.0 cycle a pixel,
or 5.2 GB/s. The decoder reaches 55% to 70% of it. Most of the rest is the scalar pass between the lanes, and a core that is shared.

One module's train of an `offset` run, from memory, in GB of frames a CPU-second, best of 7 to 15, at a load of 16 to 40. Ranges span two modules and several runs.

| Change | Speed |
|---|---|
| Six chunks in turn, as before | 1.2 to 1.8 |
| Literals in 32, 48 or 64 lanes | 1.6; 1.8 to 2.2; 1.7. The differences are within the noise |
| With prefetching, signs in lanes and the new Adler-32 | 2.8 to 3.6 |
| The same for a `raw` run; a bright one | 4.2 to 4.6; 2.1 to 3.3 |

The last three changes were timed only together. By the profile before them, waiting for the input was about 15% of all time, signs 31% and Adler-32 11%. I had expected the
processor to prefetch, but 48 streams are too many. Lanes of 16 bits would need 1.7 times fewer operations for literals, but twice the lanes to stitch, and were not built.

**Without AVX-512.** AVX2 has no look-up of more than 16 bytes, so `ScalarLanes` runs five lanes of one block in ordinary registers. Each writes to its own scratch. The true sequence
and the lane's start are then stepped until they meet, so no trail is needed. One module's train from memory, on the Zen 5's AVX2 path, best of 15:

| Change | GB/s |
|---|---|
| Six chunks in turn | 1.55 to 1.7 |
| Lanes in C++. GCC needed about nine instructions for a look-up | Within the noise of the above, or up to 2.2 |
| Look-ups in assembly with a `memory` clobber, which kept the lanes on the stack, and an Adler-32 of our own (from 14% of the time to 4%) | 2.1 to 2.25 |
| The lanes in registers: six instructions for a look-up of literals | 2.6 to 2.85 |

Four lanes and prefetching made no difference that the noise would show. A quiet Zen 3 went from 1.13 to 1.72 GB/s end to end, and from 0.91 to 1.34 calibrated, in separate benchmarks.
Literals are over half of what is left, at about 4.7 instructions a pixel. One pixel in 300 has a code of over 12 bits, and costs a mispredicted branch.
Calibrated reading still writes its floats through the cache, and adds offsets only to subtract them again. Neither was changed.

**Eight cores.** All threads waited for each train's first piece, so the reader now loads the next train's first pieces once it has seen two trains in order. It waits for them
before it returns, since a thread that outlived the call would hang a forked child. With writing past the cache and shorter tasks, that took eight cores from 5.6 to 5.9 GB/s to
4.7 to 7.4, on a machine too busy to tell the three apart.

## Signs without a table

The encoder now spells signs with `0`, `10`, and two copies of the rarer sign, `1100` and `11100`. The Huffman code is the same, so every older decoder reads them. Each output bit then depends on only
the four input bits before it, and one `pext` decodes 48 bits. That replaced the AVX-512 lanes for signs. Older runs, and processors with a slow `pext`, use the scalar lanes. A fetched run grew by 0.75%.

| Change, with AVX2 on a shared Zen 5 | ms for each GB |
|---|---|
| The filter, old and new chunks in turn | 614 to 563 |
| A round's last look-up takes a long literal with `cmov`. One round in six had mispredicted | 494 to 479 |
| Lanes that keep a byte pointer, and count their position in the mark | No gain; dropped |
| Photons straight from the planes, with no offsets, if no difference can have wrapped | End to end, from 0.98 to 1.18 GB/s |

Aligning the results, so that photons are written past the cache, and tasks of 16 frames were not timed by themselves.
A quiet Zen 3 now reads 1.96 GB/s, or 1.62 calibrated. Release 0.3.0 read 1.74 and 1.34 on another, and 2.94 and 1.71 on the busy Zen 5. Literals are 60% of what is left.
By a count of instructions, AVX2 lanes would save at most a fifth of that, and were not built.

From memory, eight cores of the Zen 3 give 4.4 times one. Each does only 70% as much in a CPU-second as one alone, and they are busy for 80% of the time: the first two trains wait for their first pieces.

## Following a run

A range's file is whole only after 25 s, and a follower needs trains within 5. There were three ways.

| Way | Against it |
|---|---|
| Grow a file in place, with new HDF5 metadata each time | libhdf5 and EXtra-data both cache what they know of a file that is open, so a reader that polls sees stale data. The metadata is written again and again |
| Short files, replaced by a whole one when the range ends | Readers that list the folder at that moment see trains twice or not at all |
| Short files that stay (chosen) | Many files: 18 every 1.5 s for 16 modules |

Release 0.2.0 built only the last. A follower that falls behind cuts longer files, up to whole ranges. A later plain `fetch` into
another folder gives the usual few files. Each DA01 file chooses its columns' types from its own trains, so a text or array property
that is unknown for a whole file is stored there as scalar NaN.

The manifest lists a batch before its files are begun. A resumed fetch therefore cuts at the same trains, and never has to
delete anything.

### Short files must not stay

After 120 s a folder had 1,449 files. HDF5 keeps every source of a virtual dataset open, and reads the fill value for one that it cannot open, so a quarter of the master's
frames were wrong. Patching each symptom would have left the next one, so the folder now ends as the same bytes as a plain fetch, and the test compares them.

The second way's fault is avoided by order and by names. Old files leave before new ones come, so no reader sees a train twice. Short files have numbers of their own, so
EXtra-data's cache never has one name for two contents. They stay for 3 minutes, so a reader of new trains meets a join only at the run's end. Joining only at the end would
leave half a million files during a shift. Large pieces are copied from the short files, so the hall does not serve them twice, and a join fetches from the hall what a short batch lost.

Nothing tells an edit from damage, so `fetch` treats both alike and deletes neither. The exception is an edited master whose frames have changed: left in place, it would
read joined files as fill values, so it is moved aside.

## The speed of `fetch`

`bench/record --rows 512 --cols 128 --dark-trains 10 --rate 2.5 --seconds 16 --data-dir /dev/shm`, alternating on a quiet Zen 3: f3bd1d3 fetched at 3.57, 2.99 and 3.68 GB/s,
and this release at 2.91, 3.02 and 2.84. So it is still a fifth slower, where 0.2.0 was half as fast. That gain is of three changes together: open TCP windows, unpacking only clipped
frames, and frames that no longer wait for the constants to be written. Two costs remain that f3bd1d3 did not have, and their shares were not measured. The constants must have arrived
before the first file begins, because its masks need them. And the mask's chunks double the index that is built under libhdf5's one lock at the end.

A profile then showed that the one receiving thread is the limit, and that the index is a serial tail after it. Two changes followed, which were timed only together.

| Change | Its share before, on the Zen 5 |
|---|---|
| Other threads check a client's large pieces | 13% of the receiving thread |
| libhdf5 adds only the first chunk of each page of its index, and `chunk_index` fills in the rest | About 0.06 s of a 1.3 s fetch, at its end. Sealing gains too |

In four pairs on a Zen 3, `fetch` made 3.73, 3.03, 3.44 and 3.52 GB/s, and f3bd1d3 made 3.56, 3.20, 2.69 and 3.44. So they are level. More would need several receiving threads.

## Tiny trains

60,000 trains of four 300-byte pieces took 20 s. Each piece cost five messages, a job for a thread, and a direct read of the disk.
Now up to 256 pieces of one file are read at once and travel as one piece, under the same grants. That took 3.7 to 4.6 s.
I did not profile what is left. It includes building 940 HDF5 files under libhdf5's one lock, and syncing each.

By the profile, the session's thread has 35% of the CPU time, spread over many small allocations, and libhdf5 24%. With 6, 16 and 32 ranges in flight it took 3.3 and 4.7, 3.6 and 3.7, and 2.7 and 3.9 s on
a busy machine. It now keeps up to 24, and takes 2.4 to 2.6 s on a quiet Zen 3. How much of that is the quiet was not measured.
