# The CPU of a train, after encoding once

## The problem

[Encoding once](after-encoding-once.md) made the default hall a fifth dearer than 0.6.0, and one JUNGFRAU's `offset` run cost 4.1 CPU-s/GB against an aim of 1.6. Neither had been profiled.

All figures are from a crowded 32-core Ice Lake virtual machine with AVX-512, to ext4, with the roles' logic built at -O1. They are CPU-ms for each GB of input, without the senders. **A core's speed varied by a fifth between runs.** Compare only within a table.

- **H** is `bench/record --modules 4 --builders 4 --storage 3 --rows 512 --cols 128 --dark-trains 10`, at 4 or 8 Hz. Its parity is 4+2, so it carries more than the whole hall does.
- **J** is `bench/udp --rate 1000` with measured frames, in trains of one frame and without blocks.

## The floor

One core, in ms for each GB that the step handles:

| Step | 4 KiB pages | Huge pages |
|---|---|---|
| Read memory | 108 | 101 |
| Write memory past the cache | 59 | 54 |
| `memcpy`, memory to memory | 216 | 196 |
| The same, prefetched and past the cache | 161 | 161 |
| `process_vm_readv`, memory to memory | 289-330 | 213-231 |
| CRC32C: in cache; from memory | 22; 131 | 22; 117 |

So each pass through memory costs as much as five checksums, and the passes set the floor. With huge pages and shared memory:

| | Passes | Floor |
|---|---|---|
| H | Read frames and offsets, write 0.44, copy 0.44, make parity, copy 0.66 | About 550 |
| J | Two copies into a slot, read that twice with its constants, write 0.71, copy 0.71, make parity, copy 1.42 | About 1,400 |

**J's aim of 1.0 is under this design's floor on this machine.** Only fewer copies can reach it.

## The profile

| Thread | H | J | J's largest parts |
|---|---|---|---|
| Intake | | 296 | The socket's copy 212 |
| Front-end, reading packets | | 286 | The copy to a slot 231 |
| Front-end, encoding | 628 | 757 | Correction 235, codes 170, splitting 108 |
| Front-end, loop | 71 | 178 | |
| Builder, loop | 282 | 829 | Copy 186, CRC 87, the rest of TCP 360 |
| Builder, parity | 88 | 216 | Multiplying 130, CRC 57 |
| Storage, loop | 316 | 894 | Copy 355, CRC 111 |
| Storage, writing | 16 | 118 | |
| Control | 216 | 463 | |

Of H's 628, codes took 279 and splitting 86, which includes their wait for memory. The sums of lit pixels took 89, and the copy to the buffer 60.

Two of three suspects were innocent. The fast path for unit gains was still there, and new Huffman codes took under 15. Page faults took nothing while the hall kept up.
The third is guilty: frames and their offsets both come from memory now.

## What each change gained

| Change | Before | After | Of |
|---|---|---|---|
| Sum the light of each tile while the encoder has it in L1 | 415 | 367 | `bench_processing`'s `encode/offset`, median of 14 |
| Make parity and its CRC 64 KiB at a time | 85-87 | 62-66 | H's parity. J's went from 234-249 to 191-229 |
| Copy packets to their slot past the cache, and prefetch the next | 340-362 | 232-267 | J's reading of packets |
| Huge pages for buffers that are made ready and are full | | | Not measured alone. Huge pages for all buffers took 3% off H and 6% off J in one run, for 0.7 GB more in J |
| A large train gets a second core only after 25 ms | 500, 514 | 474, 484 | H's encoding, with the threads limited to one |

The last may matter more on a quiet machine. There the same program's encoding took 654 to 701, against 455 to 557 under load, and no other thread differed so. My guess is that 24 jobs then really run at once, and share memory and physical cores. **That was not confirmed**, since the machine was never quiet again.

All together, in CPU-s/GB, three runs in turn:

| | 0.6.0 | Before | After | With `shared_memory` | After, with AVX2 |
|---|---|---|---|---|---|
| H | 1.66, 1.42, 1.45 | 1.60, 1.48, 1.55 | 1.53, 1.40, 1.47 | 1.39, 1.33, 1.28 | 1.81, 1.71, 1.76 |
| J | Not run | 4.48, 4.54, 4.37 | 4.60, 3.99, 3.92 | 4.33, 3.45, 3.53 | 5.46, 4.94, 4.09 |

So H is level with 0.6.0 over TCP, and about a tenth below it with shared memory. No change touches the stored form.

## What failed

| Idea | Result |
|---|---|
| Copy each chunk to its segment at once, so that the scratch stays small | 412 against 367. The copies took twice as long |
| Prefetch pixels into L2, a tile further ahead | 393 against 412, which is within the noise |
| Messages of 128 KiB, so that a receiver's CRC finds them in L2 | A small program saved 29 ms for each GB carried, which I expect four times the messages to cost |

## A host's nodes and its port

`[hosts]` takes ranges, such as `storage-0-1`, and not counts. With counts, raising one host's would renumber the storage nodes of the next, and so part them from their data.

`bench/incast --port host --grants on --bursts 5` has four storage nodes behind one port of 1 Gbit/s with a queue of 256 KiB. One run each:

| Each node starts with | Packets dropped | TCP timeouts | Link used |
|---|---|---|---|
| The whole queue | 4.3% | 39 | 96.2% |
| Its share | 1.2% | 18 | 99.5% |

That misses the benchmark's 0.01%. A node has at least two senders, and a sender's window at least four packets, so four nodes with jumbo frames need 288 KB. One sender for each such node would be the next thing to try.

## What stands in the way

- **Copies between nodes**: about 400 of H's 1,300 with their CRCs. Only buffers that all nodes of a host map could spare them ([shared memory](shared-memory.md)).
- **J's copy to a slot**, which an encoder that reads packets would spare. It would also halve the front-end's memory, which holds `buffer_s` of raw frames beside the intake's.
- One module's parity was a product, which cost 200. It is now [a plain copy](parity-of-uneven-pieces.md#a-single-module).
- The messages and verdicts of single trains, which [blocks](blocks.md) are for.

## On a quiet machine

Commit acdeb83a and release 0.6.0 ran three times in turn, at -O3, on a 32-core AMD EPYC with AVX2, to memory. Every train was complete. The figures are CPU-s/GB, in the order of the runs.

| Case | Version | All | Front-ends | Builders | Storage | Control |
|---|---|---|---|---|---|---|
| The whole hall, 4 s at 10 Hz | 0.6.0 | 2.66, 1.81, 1.84 | 0.34 to 0.40 | 0.88 to 1.18 | 0.53 to 1.02 | 0.06 to 0.07 |
| | Now | 1.97, 1.99, 2.00 | 0.87 to 0.88 | 0.44 to 0.45 | 0.60 | 0.07 |
| 18 modules of one 32 x 64 frame, 5 s at 2 kHz | 0.6.0 | 32.3, 29.9, 32.6 | 8.2 to 8.9 | 8.0 to 8.7 | 9.6 to 10.2 | 4.0 to 4.9 |
| | Now, singly | 35.6, 34.5, 36.0 | 12.5 to 13.1 | 6.6 to 7.3 | 10.1 to 10.4 | 5.1 to 5.3 |
| | Blocks of 64 | 15.0, 14.5, 15.0 | 7.5 to 7.7 | 1.6 to 1.7 | 2.7 to 2.9 | 2.8 to 2.9 |
| The same at 10 kHz, with a builder killed | Blocks of 256 | 7.4, 6.9, 7.4 | 4.1 to 4.3 | 0.9 to 1.0 | 1.2 | 0.8 to 0.9 |

So the whole hall is **not** level with 0.6.0, though four modules were on the crowded machine. Its front-ends still take 0.88, as before these changes.
With blocks, 10 kHz takes 5.1 to 5.4 cores, where the aim is 4. Front-ends have three fifths of that.
