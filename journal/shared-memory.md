# Frames between nodes of one machine

## The problem

On a large server, a train crosses loopback TCP twice: from front-end to builder, and from builder to storage. A profile of 0.4.0 put that at 0.35 CPU-s for each GB of input, and at more for bright frames.
A model of the data path, with threads that handed over pointers, saved 0.22 to 0.29.

The terms: the roles' logic and the grants stay as they are. A crash or pause of either end costs no more than over TCP. Memory is never reused under a reader. Other users get no access.

## The floor

A receiver names the place where each payload must land (`Node::landing`), since a piece has to lie in one stretch for its parity and its direct write. So below `Host`, **one copy is the least**.
And TCP already makes only one, because senders splice. All that can go is the kernel's work for packets, which is about a third to a half of TCP's cost.

## The options

Two were built into `drivers/net`, with tests, and run in a hall. All figures are from four cores of a crowded Ice Lake virtual machine, at a load of 40 to 60. The ways took turns.

| Way | Copies | |
|---|---|---|
| Spliced TCP | 1 | As before |
| [A ring of slots](alternatives/builders/shared-ring.patch), 2 MiB for each link | 2 | A slot outlives its writer. It needs a queue for a full ring, wake-ups that pass that queue, and trimming |
| **Loans**: the receiver copies from the sender's own buffer, with `process_vm_readv` | 1 | One shared page for each link counts the loans that are returned |

`bench_links --parts 8`, both ends together, in CPU-s for each GB carried. Three runs of 1 s:

| Payload | TCP | Ring | Loans |
|---|---|---|---|
| 512 KiB, 2 senders | 0.24, 0.28, 0.28 | 0.21, 0.26, 0.32 | **0.20, 0.18, 0.18** |
| 64 KiB, 4 senders | 0.34, 0.31, 0.32 | 0.33, 0.34, 0.28 | **0.21, 0.19, 0.22** |
| 16 KiB, 4 senders | 0.58, 0.52, 0.65 | **0.35, 0.37, 0.39** | 0.45, 0.39, 0.41 |

A hall of 2 modules of 176 × 512 × 128 bright frames at 5 Hz, with 2 builders and 3 storage nodes on a disk, for 6 s. This was before frames were encoded once, and the roles were built with -O1. Pixels were not checked in these runs.
CPU-s for each GB of input, without the control nodes:

| | TCP | Ring | Loans |
|---|---|---|---|
| Front-ends | 0.39, 0.39, 0.38 | 0.49, 0.50, 0.44 | 0.31, 0.27, 0.25 |
| Builders | 1.24, 1.19, 1.03 | 1.32, 1.29, 1.14 | 1.05, 1.00, 0.97 |
| Storage | 0.75, 0.69, 0.61 | 0.59, 0.55, 0.46 | 0.61, 0.61, 0.53 |
| **All** | 2.38, 2.27, 2.02 | 2.41, 2.34, 2.05 | **1.98, 1.88, 1.74** |

So loans save 0.3 to 0.4 for these frames, of which the two hops carry about 2 bytes for each byte of input. The ring saves nothing.

[A small program](alternatives/builders/local_transports.cpp) tried the other ways, into cold memory, in CPU-ms for each GB. Two runs with payloads of 512 KiB:

| Way | Steady | First pass |
|---|---|---|
| A ring | 393, 424 | 394, 437 |
| Loans | 284, 299 | 298, 302 |
| A spliced Unix socket | 303, 334 | 320, 334 |
| All of the sender's buffers in shared memory, which receivers map | 254, 267 | 345, 349 |
| The same on huge pages, by `MADV_COLLAPSE` | 244, 255 | 241, 260 |
| The same, read with `pread` | 425, 388 | 421, 365 |

**Shared buffers** have one copy, and a slot that outlives its writer. They were not built. They would replace the allocator of every large buffer, and shared memory has no huge pages by default, so each receiver faults in each page that it reads.
They gain little over loans while the copy stays. But they are the only way to no copy at all, for which a receiver must keep a piece where its sender made it. That changes the roles.

**A Unix socket** came close, and needs no permission. It would be the thing to try where loans are not allowed. It took 460 to 500 in three runs at a load near 200, where loans took 300 to 410.

## Why loans are safe

| Danger | Guard |
|---|---|
| The sender reuses a buffer that is being read | It holds each payload until the shared page counts it as returned |
| It closes the link, and so lets go of them all | It first clears a token in that page. The receiver looks at the token after each copy |
| It dies, and another process gets its pid | The call that copies also reads the token from that process |
| A peer names some other process, or some other file | The page's name has both ends of this TCP connection. Its owner must be this user, and its size is sealed. Nothing is opened before its name is known |
| A receiver never takes its loans | The link breaks at 2 GiB, as for a full send queue |
| The frame's new kind is altered on a link between machines | The signature covers it |

## Where this departs from "a slot outlives its writer"

A loan does not outlive its lender. The rule was a means to two ends: that a reader never faults or reads reused memory, and that a crash costs no more than over TCP. The guards above give the first.

As to the second, a dead sender's bytes that were granted and not yet taken are lost. Over TCP, those in its queue are lost too, and only those that the kernel had already taken may still arrive.
No role counts on those. A fragment is kept until its train has a verdict, and a piece counts only once storage has acknowledged it. So a dead builder's trains are built again either way.
A dead front-end can cost one more train its module: one whose last bytes were lent, and not taken, in the instant of its death.

## Wrong guesses

- That a second copy within the cache would be nearly free. The slots pass between two cores' caches, and `memmove` was 76% of the ring's profile.
- That the small program's TCP, at 800, was the figure to beat, so that a ring would halve the cost. It lacks the links' fixed buffers and low-water mark. I built the ring on that figure.

## Why storage fell behind

At a load of over 80, storage fell 4 to 9 s behind in 3 of 12 `photons` runs with loans, and in none of 8 over TCP. Its memory and CPU rose severalfold.

To bring that about at will, builders and storage nodes were stopped for about 50 ms and then run for 15 or 20, over and over, under `bench/udp` at 300 or 400 Hz. **TCP then fell behind too.**
Nine tenths of storage's loop went to page faults. A piece landed in a buffer for the largest piece, which is just over 1 MiB, and so got a huge page. Each waiting piece of 160 KB made the kernel clear 2 MiB, and a backlog fed itself.
Now a whole piece of up to 1 MiB gets a buffer of its own size.

| p99 to saved (s) | TCP: before | After | Loans: before | After |
|---|---|---|---|---|
| `photons` | 13.4 | 0.46, 0.52 | 26.5 | 0.47, 0.43 |
| `offset` | 11.5 | 0.86 | 13.6 | 0.75 |

My first guess was the grants. They last for 40 ms and three round trips under load, and a link with loans reported no such time, so a sender that waited longer for a core would be granted ever less.
Links now time their loans. That did nothing for the fault above: 24.4 s against 26.5. With stops of 60 ms and runs of 6 it gave 0.69 s against 1.04, and TCP 0.96, in one run each.

## As the default

- All system tests now run with it, and the kills and pauses of `test_shared_memory.py` on both transports. It saves [about a tenth of the CPU](cpu-of-a-train.md#what-each-change-gained). `--profile small-tcp` and `hall-tcp` run the whole suite over TCP.
- A copy takes the sender's `mmap_lock` for reading. So a sender that is held up while it maps memory holds up its receivers' loops. And if it dies during a copy, its receiver may be the one that tears down its memory. The first showed in 1 of 10,000 samples of the builders' loops, and a loop waited to map memory in 6 more, against none over TCP. The second was not measured.
- Where Yama's `ptrace_scope` is above 0, a hall without root stays on TCP, and only `shared_memory_bytes` shows it. `PR_SET_PTRACER` with the supervisor's pid should help. The test machine has no Yama.
- A receiver copies all payloads whose messages came in one read, which can be a whole grant of 16 MB, before it turns to another link.
