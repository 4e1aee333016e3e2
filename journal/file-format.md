# The file format

## The problem

A storage node must fsync pieces in whatever order they arrive, and end up with ordered HDF5 files.
Copying a log into HDF5 would triple the disk's traffic, and libhdf5 cannot promise anything about a
file after a crash. So the log itself becomes the HDF5 file: a custom libhdf5 driver gives each chunk
the address that it already has. That left the questions below.

The figures are from ext4 on a 32-core VM that was compiling at the same time (load 9 to 25). Times
moved by up to 2x between runs; CPU costs moved less.

## How to append

`alternatives/storage/append_methods.cpp`: one writer, fdatasync after each append, range of three runs.

| Method | 18 MiB: ms an append | CPU-s/GB | 56 KiB: ms an append | CPU-s/GB |
|---|---|---|---|---|
| Buffered | 55–77 | 2.5–3.8 | 0.42–0.81 | 2.4–4.0 |
| Direct, from the piece's buffer | 4.5–6.1 | 0.020–0.021 | 0.41–0.60 | 1.9–2.2 |
| Copy, then direct | 6.5–7.2 | 0.12–0.13 | 0.55–0.70 | 1.9–2.7 |
| `fallocate`, then direct | 4.4–5.7 | 0.018 | 0.38–0.64 | 1.8–1.9 |
| Zero-fill, then direct | 9.2–10.0 | 0.036–0.042 | 0.37–0.44 | 1.1–1.2 |

Direct I/O with no preallocation won. `fallocate` saves about a tenth of a small cost, and would stop
a file's size from saying where its log ends, on which the detection of outside changes rests.
Zero-filling does make small appends cheaper, but writes every byte twice. Batching does more: with
eight 54 KB pieces a call, the shelf's cost fell from 2.3 to 0.49 CPU-s/GB, and in a busier run from
4.6 to 0.79.

Pieces from 256 KiB up are written in place, with the header just before a page boundary. Smaller
ones are copied and packed, since the copy is lost in the cost of the call. Files were 1.0009 times
their pieces at 19 MB a piece, and at 54 KB 1.07 times singly or 1.01 in eights.

Rewriting the last partial page would remove the padding. It was rejected unbuilt, because it puts
acknowledged bytes at risk in each later append.

## Where the state lives

In the name. A file is renamed to `.log`, and the folder synced, before anything in it changes, and
is renamed back after one fdatasync. So the superblock needs no sync of its own, and every state that
a crash can leave is an open log. Appends go after whatever is there, old metadata or a torn record
included, so `store` never waits for a scan. The price is that the scanner cannot trust the size in a
record that fails its checksum, and searches for the next header instead. Headers hold their own
offset, so that one inside a piece is not believed.

No descriptor is kept between calls. Opening by name each time costs a few system calls beside an
fsync, bounds open files for nothing, and makes a deleted or restored file the ordinary case.

## Covering every byte

Gaps could have had checksums of their own, but a loser's remains would then come back to life in a
later scan. Punching a hole zeroes partial pages too, so gaps must simply be zero. An audit is then
the recovery scan, compared with the index. Only gaps that are known to hold something are punched.

A rotten header costs its piece, although the index could vouch for it. One rebuild from parity was
judged cheaper than a second way to mend a file.

## Sealing

Reading 256 pieces' chunk lists back would be 256 small reads queued behind 19 MB writes. They are
kept in memory from the append instead, at about 1 MB a file. Sealing and naming 256 trains of 352
chunks took 95–106 ms, nearly all of it CPU, so one lock around libhdf5 is enough.

## Wrong guesses

- Reading a run's folder seemed cheap enough to do on each call. With 100,000 files it took 356 ms.
  Skipping names of known ranges gave 207 ms, and remembering unchanged folders 0.06 ms. A folder that
  is being written to still pays the full cost. Listing one range tries each possible name, in 0.5 to
  0.9 ms.
- The first fuzz target for stored files demanded that all listed pieces be readable. A sealed file's
  listing rests on its index alone, so that holds only after an audit.
- Fuzzers cannot forge checksums, so their programs link a CRC that is always 0. The three faults that
  they found were not in these files but in catalog snapshots that decode and make no sense.

## Not tested

XFS, and a real power cut. The tests check the order of the system calls, and fail each in turn.
