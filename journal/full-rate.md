# The full rate on one machine

## The problem

The hall at its true size should take 7.38 GB/s on 32 cores, at half the peer's CPU. At first it did
neither. The figures that hold now are in `docs/performance.md`.

## The first measurements

| Step | Run | Result |
|---|---|---|
| The fast encoder and zero-copy sends are in | 10 Hz, 12 s | 48, 18 and 18 of 120 lost; 3.5 to 3.9 CPU-s/GB |
| Working memory is brought in at start-up; storage's memory halved | 10 Hz, 8 s | None lost; 2.5 CPU-s/GB. Half of the profile was one loop of the hit finder that was not vectorised |
| That loop fixed | 10 Hz, 8 s | None lost, p99 15 s; 2.0 CPU-s/GB. 48% of the profile was the kernel zeroing new pages. The disk took 1.7 GB/s of the 3.8 needed |
| A rate that the disk kept up with, on a busy machine | 4 Hz, 9 s | p99 0.87 s; 1.15 CPU-s/GB, against 1.78 for the peer in an earlier run |
| A fresh machine, three runs each | 10 Hz, 15 s; 4 Hz; 2.5 Hz | 22, 4 and 55 of 150 lost at 10 Hz. 2.0 to 2.8 CPU-s/GB at 2.5 Hz, against the peer's 2.3 to 2.7 |

## Why

The virtual machine gives free memory back to its host. Touching 2 GB of huge pages cost 3.6 s per
GB the first time and 0.04 s straight afterwards. So a slow disk is expensive twice: each GB of
backlog in the builders needs new pages, and zeroing those takes the cores that pull trains.
Front-ends then overflow, and whole trains are shed, as they should be.

Leaving page zeroing and the source out of the third profile gives about 0.8 CPU-s/GB. That is an
estimate from samples, not a result. In the 4 Hz profile the kernel took 43%, of which copying was
only 7%; the rest is per-packet work and wake-ups.

## Wrong guesses

- **The builders' memory would absorb a 15 s run whatever the disk did.** It did for 8 s.
- **Bringing in one train's buffers would end the faults.** It stops after 5 s, and a builder that
  gets a second train before the first is stored needs more.
- **The 1.15 would repeat on an idle machine.** It came out at 2.0 to 2.8, with the builders' share
  doubled. I blamed the peer's warm-up. But the fresh machines are not all alike: at least one was a
  Zen 3 without AVX-512, and all were slower than the one that gave 1.15. Only figures from one
  machine can be compared.

## Telling the machine from the program

| Question | Test | Answer |
|---|---|---|
| Is it the disk? | `fio`, 20 MB direct writes with fdatasync, 20 to 40 GB | 1.1 and 1.3 GB/s, falling to 0.4 after 18 s. 12 GB went at 2.3 GB/s. The hall needs 3.8 |
| Is it the first touch of memory? | Touch 112 GB once, on a machine that keeps it | 7.6 s/GB then, and 0.1 afterwards |
| What is left without those two? | tmpfs, touched memory, one untimed train for each builder | 50 of 50 trains at 10 Hz, p99 1.2 s, with no change to the data path |

tmpfs is not free. It cost the storage nodes 0.58 CPU-s/GB, or 0.33 with huge pages, where direct
writes to a disk cost them about 0.2. It costs the peer about as much as its buffered writes do.

## Where the CPU goes

At 4 Hz on Zen 5, 1.15 CPU-s/GB: the kernel's work on packets and pages 0.28, its copies 0.13,
encoding 0.17, checksums 0.13, wake-ups 0.06, parity 0.05, live work 0.03. About 0.2 is the cost of 67
nodes and etcd being there at all, which is the same at any rate. At 10 Hz everything that touches
memory is slower by half or more: each input byte crossed the memory bus about 8.5 times.

| Change | Measured | Kept |
|---|---|---|
| 4 MiB grants within a machine | `bench_links`: 0.34 to 0.29 CPU-s/GB. In the hall, work moved from front-ends to builders, and the totals (2.0 to 2.2 against 1.96) were within the noise | Yes |
| `SPLICE_F_MORE` while more is queued | 47 to 52 KB a packet; 0.29 and 0.29 to 0.29 and 0.24 | Yes |
| Messages of 1 MiB | 20% less in `bench_links`; 2.25 against 2.18 in the hall, where they overflow the cache | No |
| Socket buffers of 4 MB | 1.70 against 1.88, in one run. Profiles showed the work moving to the sender, with 4% to 10% of the network's share saved | No: `SO_RCVBUF` is capped by a setting that is usually 208 KB, and would then do harm |
| One timer for ticks and polls; etcd on one thread | An idle hall: 0.80 to 0.62 cores | Yes |
| XXH3 for raw frames | 46 against 24 GB/s without AVX-512, where CRC32C was 11% of the profile; 66 against 50 with it | Yes |
| A readout is staged in cache, and streamed to its slot | 1.78 against 1.81 and 1.98; the source fell from 0.31 to 0.23 | Yes |
| The same for pieces ([patch](alternatives/builders/streamed-pieces.patch)) | 1.88, 1.70 and 1.79 against 1.78 | No |
| Parity while the pieces are in cache | 6 against 30 ms/GB in a microbenchmark. It needs all modules to advance in steps that fit the cache, which large grants rule out | Not built |

Runs of the same program differed by 0.17, so single steps here are guided by profiles rather than
proven by totals.

## Why it is not half

On Zen 3 at 1.85 GB/s the cost is 1.53 against the peer's 2.11. Half would be 1.05. Of the 1.53, about 0.35
is the nodes' fixed cost, and by the profile roughly 0.6 is the kernel carrying 1.52 bytes over TCP for each
byte of input. The peer has no fixed cost, parity, checksums or hit finding, and compresses a little better. So
half needs a cheaper transport, such as larger packets or none at all within a machine, rather than more tuning.
The first helps the peer too, and the second would not be the hall's design.

The half at 10 Hz flatters Trainline. The peer costs 1.8 to 2.4 at rates that it keeps up with, and 3.6 only
once it has filled the machine. On 8 cores the two reached 5 Hz and at least 4.5 Hz.

## It depends on the machine

The section above rests on the Zen 3, and on runs of the Zen 5 while it was busy. At 09f3f3e both were measured idle, three
alternating runs each.

| | Zen 3, tmpfs | Zen 5, disk |
|---|---|---|
| CPU-s/GB, against the peer's, where both keep up | 1.47 against 1.73 | 1.04 against 2.08 |
| of which storage, against the peer's writers | 0.25 against 0.30 | 0.19 against 0.65 |
| of which builders, against the peer's | 0.90 against 1.09 | 0.55 against 1.06 |
| Highest rate, as a multiple of the peer's | 1.2 to 1.4, at an earlier commit | 2.2, on four cores |

So "half needs a cheaper transport" was wrong as a general claim. Two things decide it: the encoder makes 5.7 GB/s with AVX-512 and 2.8 on
the Zen 3, and a tmpfs takes away the peer's cost of writing through the page cache while it adds a copy to our direct writes. The Zen 5 may flatter us,
as its page cache needs pages that the host has taken back. A machine with AVX-512 and a 4 GB/s disk would settle it, and we had none.

Runs that kept up on four Zen 5 cores:

| Hz | 1.8 | 2 | 2.25 | 2.5 | 2.8 | 4 | 4.5 | 5 | 5.6 |
|---|---|---|---|---|---|---|---|---|---|
| Trainline | | | | | | 2 of 2 | 2 of 3 | 1 of 2 | 0 of 2 |
| The peer | 2 of 2 | 1 of 2 | 1 of 2 | 0 of 2 | 0 of 1 | | | | |

In five of Trainline's nine, the untimed trains before the run lost 4 to 11 of 40. Four cores probably cannot bring in 38 GB of working memory
in the 5 s that are allowed for it.

What is left on the Zen 5 is flat. Of the busy samples at 4 Hz, encoding took about 20%, the kernel's receive copy 9%, and CRC32C, parity and the live
measurements 2% to 3% each. The rest is the source, and a long tail of the kernel's work on packets and wake-ups.

A first profile showed a fifth of the time in zeroing pages, and looked like the cure. It had caught the untimed trains instead of the run.
