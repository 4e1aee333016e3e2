# An intake that keeps up at kilohertz

## The problem

With one JUNGFRAU image a train, 0.6.0 lost 30 to 72 of 4,000 frames at 1,000 Hz, and 35 to 482 of 8,000 at 2,000 Hz. PSI's slsReceiver lost none at 2,600 Hz on the same cores.
The intake was only 30% busy. Its socket held two bursts and at least 4 MiB, which suits bursts of 46 MB at 10 Hz. At 2 kHz it is 2 to 4 ms: one time slice of the scheduler.

## What each change gains by itself

These were measured on 0.6.0 from outside, by forcing the socket's size or the process's priority. Loopback, measured frames, a shared Zen 5 machine, three runs of 4 s or less each.

| Change | Rate | Frames lost in each run |
|---|---|---|
| None | 1,000 Hz | 60, 72, 30 |
| Real-time priority | 1,000 Hz | 12, 0, 0 |
| A socket of 100 MB | 1,000 and 2,200 Hz | 0, 0, 0 |
| None | 2,000 Hz | 482, 410, 35 |
| A core of its own | 2,000 Hz | 2, 5, 9, and 0 in a fourth |
| A socket of 256 MiB | 2,000 and 2,500 Hz | 0, 0, 0 |

So the buffer does nearly all. It now holds 0.1 s of the configured rate, which is 211 MB at 2 kHz. The kernel takes that memory only while packets wait.
Priority is for a machine with more runnable threads than cores, where a fair share is less than the intake needs and no buffer lasts.

## The kernel's limit

| Way | Why not, or why |
|---|---|
| `CAP_NET_ADMIN` for the service | It would let every plugin reconfigure the machine's network |
| **A file in `/usr/lib/sysctl.d`** | It raises only what a program may ask for, and the machine's own files override it |

`doctor` and `status` share one check. `doctor` tries a socket as the user who runs it, who may be root while the hall is not. `status` has what the intake really got.

## Priority that cannot starve a machine

Anybody who can reach the port can keep an intake busy, and one server may have 18.

| Way | Why not, or why |
|---|---|
| A negative nice value | Each intake leads a session. With autogroups, nice counts only within one, so it would do nothing |
| `SCHED_RR`, and trust in the kernel's throttle | That leaves 5% of a core to all else |
| `SCHED_DEADLINE` | It has a budget built in, but needs `CAP_SYS_NICE`, and stops the thread when the budget is spent. Not tried |
| **`SCHED_RR` at priority 1, with a budget** | It needs only `RLIMIT_RTPRIO`. Past its budget the intake runs as an ordinary process |

The budget is three quarters of a core, and half of the cores for all of a host's intakes. It can save up 0.2 s. `RLIMIT_RTTIME` ends an intake that a bug has left spinning, and its front-end starts another.
The budget's arithmetic has a unit test. A real flood was not tried.

## Whose drops they are

The socket says only that it dropped something between two packets that it kept. 0.6.0 marked whichever trains were open just then, and the next to open. That went wrong in five ways:

- Two frames that were cut alike passed for a detector with fewer rows.
- The tail of a frame, read at once after a stall, came too soon for its ID to be believed. It counted as foreign, and the gap before it as lost on the wire.
- With no timing feed, packets wait before they open a train, so the mark went to an earlier one.
- Two ports shared one count, though they are read in turns.
- The count that was read from the socket could be ahead of the packets still in it.

`OwnDrops` now keeps, for each port, the frame numbers between which packets were dropped. A test cuts the stream at 150 random places, for six kinds of detector, and the count of lost packets must be exact.
The ledger keeps its reason, `packets from the detector are missing`, and adds the cause. So scripts that match the reason go on working.

## What was left as it is

**Many packets in one call.** An earlier trial gave 0.15 CPU-s/GB for `recvmmsg` against 0.16, within its noise, and 0.11 for `recvmsg` with the GRO that the intake already uses.
A trial in another setting gave 0.25 to 0.32 against 0.30 to 0.36. I did not repeat them, but profiled the intake at 600 Hz.
The copy out of the socket was 70% of it with GRO, and 50% without. Entering the kernel, which is what a batch saves, was about 5% without GRO, and less with it. A real card may change this.

**The intake's 4.4 GB at 2 kHz.** That is `buffer_s` of packets, and the promise that a front-end may pause or crash for so long. The log could reuse blocks whose trains are saved, and take fresh pages only in a pause.
But fresh shared pages cost 0.50 to 0.65 CPU-s/GB here, in three trials of 1 GiB. At 2.1 GB/s that is more than a core, just when the intake must not fall behind. So the memory stays, and the manual says how to choose less.

## The benchmark

`bench/udp` plays a file of frames through the emulator. Nine emulated modules had drifted 0.3 to 1.1 s apart. They had one absolute schedule already, but each fell behind it by its own lack of CPU.
Now no module begins a train more than 2 ms of triggers ahead of the slowest, replayed frames are sent from where they lie, and the benchmark gives the senders cores of their own. It reports the rate at which they really sent.

Its first run at 1,500 Hz found [a front-end that never caught up](bugs/builders/overtaken-for-ever.md).
