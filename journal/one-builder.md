# One builder across a switch

## The problem

Both tests that kill one of two builders at the hall's size shed a quarter to a half of their trains,
also on an idle machine. The survivor must take 461 MB/s and catch up, over veth with no offloads. Its
one thread was at 100%. A third of the samples were in waking other processes, which costs about
15 µs on this virtual machine, and 40% were in the encoder.

## Steps

Trains lost of 600 in the 100 Hz test. These are single runs, at a load of 20 to 65.

| Change | Lost | The loop thread |
|---|---|---|
| 32 KB grants, all on one thread | 76 to 158 | 100% |
| 64 KB grants | 5 | 100% |
| `SO_RCVLOWAT`, so that a payload wakes its receiver once | 41 | 100% |
| Frames are checked on the loop, and encoded on the compute thread | 0 | 95%, while catching up |
| A growing piece is offered at most every 20 ms | 7, at a load of 55 | |
| No huge pages for buffers under 8 MB | 0 | |

The last step was for the 10 Hz test, where the backlog takes new memory. A piece of 1.25 MB touched a
whole huge page, and zeroing took 70% of the compute thread.

The margin is thin. With two other halls and a linter beside it, at a load of 48, the 10 Hz test shed one
train of 62. And storage nodes [needed their huge pages back](placement.md#repair-under-beam-on-one-machine).

## What was kept

- **Only bytes from another machine go to the compute thread.** A port's window holds 0.15 ms of a
  10 Gbit/s link, so the loop must never be away for long. Within a machine the window is 32 MiB, and
  the frames are encoded while they are in the cache that received them.
- **The checksum stays on the loop.** So "held", "received so far" and asking again mean what they
  did, and the compute thread has no failure to report.
- **Grants double only while round trips are under 1 ms.** With three grants in the window instead of
  six, the simulator's overloaded builders saved 89% of capacity, where 90% is needed.

## Wrong guesses

- **The machine's load was the cause.** It failed on an idle one.
- **The low-water mark would save most wake-ups.** A thread takes longer to wake than a grant's packets
  take to arrive, so they were already shared. In `bench_links` it cost 0.25 CPU-s/GB against 0.22,
  since the kernel acknowledges more. It is in 1ce10dc, and was removed.
- **Moving work to a thread changes no protocol.** A builder whose compute thread hung said "held" for
  ever, because its wait was counted from the close. A simulator case caught that at once.
- **The least round trip says whether a port is fast.** It never forgets, so a port that became slow
  kept its large grants. The gauge now uses the last two samples.

## A whole train at 10 Gbit/s

`bench/incast --port full` passes 738 MB trains through a shaped port, with offloads. The builder's
loop is then about half idle, and nothing is dropped, but the link is not full; the figures are in
`docs/performance.md`. A grant's round trip through this rig wakes four or five CPUs and takes about
0.45 ms, and 192 KB in each is 0.43 GB/s. A real switch has not been tried.

## The 100 Hz test at full fragments

The test uses a tenth of the frames, because 352 × 64 × 64 at 100 Hz is 4.6 GB/s. The first try at that size, with
5 builders on tmpfs and the front-end that is cut off behind a veth, spoiled 204 of 500 trains. That veth barely
carries the module: with no cut, the p99 was 1.4 s. A cut of 1.3 s then filled the buffer, the link could never catch
up, and about 250 trains lacked the module. So many should not have, which led to
[a fix](overload.md#one-slow-front-end).

The whole-size test therefore pauses the front-end, on loopback. It passed five times in five at a load of 30 to 50,
with the slowest train at 1.4 to 1.8 s.
