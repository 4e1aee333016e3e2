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
- **J's copy to a slot**, which [an encoder that reads packets](frames-in-packets.md) now spares.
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

## With blocks and shared memory

These figures are from the crowded Ice Lake again, with the front-end at -O3 and the other roles at -O1.
**T** is `bench/record --modules 6 --frames 1 --rows 32 --cols 64 --rate 10000 --builders 2 --storage 3`, in blocks of 256. Its figures are µs for each module's train.

### Tiny trains

| Thread | T before, two runs | T after, two runs | After, with 4 modules at 40 kHz in blocks of 1,024 |
|---|---|---|---|
| Front-end, loop | 11.6, 11.3 | 9.9, 8.6 | 6.8 |
| Front-end, encoding | 5.3, 5.2 | 4.0, 3.7 | 3.4 |
| Front-end, source, with the making of frames | 2.7, 2.8 | 2.6, 2.5 | 2.1 |
| Builders | 5.3, 5.3 | 5.0, 4.6 | 4.1 |
| Storage, which did not change | 7.2, 7.3 | 7.2, 6.5 | 5.4 |

The first three runs took turns. The last of T ran later, on cores that were a tenth faster. The changes were timed together, so each one's part is from the profiles before and after:

| Change | Its symbols before | After |
|---|---|---|
| Trains that are encoded together share one buffer, and are sent as they lie. A train's one segment and one chunk need no allocation | The loop's `memmove` 0.6; the encoder's allocator 1.2 | 0.1; under 0.3 |
| A fragment's summary is written without a copy of each train's | `EncodedFragment` 0.39 | 0.15 |
| A job takes 512 frames, not 128, so a readout group needs one wake-up and one set of Huffman codes | Not apart | |
| The recipe is made once for a tick's trains. A search by resolution had placed its module anew for each train | 0.14 | Not seen |
| Checksums are joined with a carry-less multiplication | The builder's 0.38 | Not seen |

I took the allocator for the root, since it had a fifth of the loop. It is not. With mimalloc the loop took 7.9, and with a thread cache of 2,048 chunks 8.0, against 8.6 in the run before them. The whole hall gained nothing.
The time is in cache misses on each train's state, and in wake-ups, of which a second has about as many at 10 kHz as at 40. No function of the loop but the allocator and the scheduler has over 3% of it.
Every node also decodes each train's result from the log, adds it up and encodes it into its range's ledger, which took about 1.5 of a front-end's 14 with three modules.

At 40 kHz with the default blocks and files, three modules lost none of 120,000 trains while the leading control node was killed, and every pixel was right.
Eight modules lost none while a storage node was killed, and took 10.4 cores. So `train_rate_hz` now goes up to 40,000. Eighteen modules were not run.

### The floor of J

In ms for each GB, at 1 kHz in blocks of 32, in a run whose pixels were checked. It was made before one module's parity became a copy.

| Pass | Floor | Measured, with its checksums and the thread's other work |
|---|---|---|
| The socket's copy | 200 | 335 |
| Sorting packets | | 66 |
| Read twice, correct, encode, write 0.71 | 460 | 746 |
| Copy 0.71 to the builder | 150 | 373 |
| Parity | 110 | 180 |
| Copy 1.42 to storage, and write | 300 | 725 |
| The front-end's loop | | 73 |
| Control, whose cost hardly depends on the rate | | 520 |
| **All** | **1,220** | **3,020** |

The copies' floors are from the first table, and the encoder's is its own speed on an undisturbed core. Other runs of the same program took 2,400 to 2,750 in all. So the data path is at about twice its floor, and the aim of 1.0 is under that floor.

### What failed

One core, the median of 15 or 21 rounds in turn, with AVX-512 and then AVX2.

| Idea | Before | After |
|---|---|---|
| J as `offset`: correct four frames together, not eight | 468; 599 | 476; 625 |
| J as `offset`: prefetch words into L1, and counts into L2 | 468; 599 | 463; 583 |
| H: frames back to back, so that prefetches past a frame's end hit | 355; 488 | 349; 460 |
| H: also prefetch the next frame's sample | 355; 488 | 376; 461 |
| H: fetch offsets while splitting, not while coding | 355; 488 | 375; 472 |

All are within the noise. With AVX2 the same code took 490 to 760 for J's `photons`, depending on what shared its core.
So my guess for the whole hall's 0.88 is that sixteen encoders and their sources share physical cores. **That was not confirmed, and H's front-end is unchanged.**
