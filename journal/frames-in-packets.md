# Encoding frames where their packets landed

## The problem

The intake process keeps a module's packets in a ring, the *log*, which it overwrites without waiting. The front-end copied each frame from there to a slot, also between runs.
That took 220 to 280 CPU-ms for each GB, on one thread, and two passes through memory. The figures are from a crowded Ice Lake virtual machine, with measured frames.

## The options

| Way | |
|---|---|
| The intake scatters headers and pixels, so that a frame lies in one stretch | The encoder would not change. But a module at full rate has two ports, and the intake would have to guess each packet's place. Not built |
| Each encoding job gathers its frames into cache | Saves only the write to memory. It remains for common mode, for other widths, and for frames without constants |
| **The encoder reads packets** | A packet has 4,096 pixels, which is one tile of both the codec and the correction |

## Loans

A frame is *lent*. The encoder reads it, and asks afterwards whether the log still holds it. If not, the train is dropped with its reason.
A frame that a run still needs is *rescued*, which is the old copy, once it is an eighth of `buffer_s` old. The log is that much longer than `buffer_s`.

At 1 kHz as `offset`, the thread that reads packets went from 219 ms for each GB to 43 to 66. Encoding took 663 before, and 602 to 764 in four runs after.

## Wrong guesses

I expected to halve the memory too, and kept no slots ready. All tests passed. But their detectors are small, and a pause at full size lost trains.
These runs sent 1,500 Hz with `buffer_s = 1`, and paused the front-end for 0.9 or 0.95 s, at a load of 50 to 70:

| | Runs that lost trains |
|---|---|
| Copying every frame | 0 of 4 at 0.9 s, and 2 of 3 at 0.95 s |
| Rescue at three quarters of the log, and no slots ready | 3 of 3 |
| The same, with a quarter to three quarters of the slots | 5 of 6 |
| All slots, and frames that are read late are copied at once | 3 of 4 |
| A log that is a quarter longer, rescue after that quarter, and three quarters of the slots | 1 of 4 |
| **A log that is an eighth longer, rescue after that eighth, and all slots** | 0 of 5 at 0.95 s. In one the sender fell to 1,290 Hz |

I saw two causes. Fresh pages cost more than the detector leaves time for, so catching up needs memory that has been touched.
And a frame that waited for an encoder when the pause began used to be safe. Lent, it had less than `buffer_s` left.

So the memory has not halved, and the log has grown. A shorter `buffer_s` is the way to need less.

Huge pages for the log, by `MADV_COLLAPSE`, took the socket's copy from 161 to 139 in a small program. Making 512 MiB of them took 1.0 s against 0.3, in which a new intake hears nothing. They were left out.
