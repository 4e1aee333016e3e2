# The cost of being there

## The problem

An idle hall of 67 nodes used about half a core, which is why small trains cost as much as in the peer.
The figures here are from a 32-core VM with AVX-512, under `taskset -c 16-31`, beside other work at a load of
10 to 200. So they lean on counts. A wake-up is a voluntary context switch, cores are from `/proc/*/schedstat`,
both leave out the source, and system calls are from `perf record -e raw_syscalls:sys_exit`.

| Idle, each second | Wake-ups before | After | System calls before | After, without the timer slack |
|---|---|---|---|---|
| 40 builders | 1,270 | 700 | 11,400 | 3,600 |
| 16 front-ends | 1,000 | 280 | 6,900 | 1,600 |
| 8 storage nodes | 530 | 165 | 3,800 | 900 |
| 3 control nodes' loops | 1,160 | 135 | 7,200 | 3,500 |
| Their etcd | 2,300 | 1,180 | 5,000 | 4,600 |

## What was kept

Wake-ups a second in the whole hall, one run for each step. The small run is 352 × 64 × 64 at 10 Hz, to disk.

| Step | Idle | Small run |
|---|---|---|
| Before | 6,900 and 6,750 | 9,830 and 9,920 |
| A node with nothing under way sleeps until its next report, and all report at the same moments. A link's `TCP_INFO` is read only when 2.5 s of silence can have passed | 4,000 | 7,990 |
| A verdict goes at once only to those that wait for it | 3,930 | 7,800; the builders' fell from 1,200 to 880 |
| A front-end sleeps while its few fragments are on their way | 3,880 | 7,210; the front-ends' fell from 1,420 to 865 |
| etcd gets a timer slack of 1 ms. Go's monitor thread had napped 1,600 times a second | 2,370 and 2,750 | 5,060 and 5,480 |

| Alternating runs | Before | After |
|---|---|---|
| Idle, in cores | 0.45, 0.49 | 0.25, 0.23 |
| `bench/record --seconds 10`, in CPU-s/GB | 2.50, 2.63, 2.41 | 1.94, 1.91, 2.00 |
| 352 × 512 × 128 at 2.5 Hz, in wake-ups a second | 8,780, 8,660, 9,060 | 5,850, 5,770, 6,090 |
| The same, in cores | 1.68, 1.65, 1.85 | 1.72, 1.65, 1.74 |

**At 1.85 GB/s no gain in CPU was shown.** Control nodes saved 0.08 cores, but builders took 0.98, 1.00 and 1.05 against
0.92, 0.91 and 1.04. The load was 87 to 283, and the later program also has an hour's other commits. I did not find out
whether either is the cause.

## What it does to timeouts

- A planned sleep counts as running time. So a pause that begins in one counts for the rest of the sleep and 50 ms,
  where it counted 100 ms. A node with open trains never plans more than a third of the takeover delay.
- Silence of a feed, sweeps and placement scans are now met at their deadlines, not at the next tick after them.
- A sleeping node judges its feed's lag at its next report, 200 ms after the first sign, where it took 150 to 200 ms.
  But reports are now 200 ms apart, not up to 250. A control node takes over as coordinator up to 40 ms later.

## What was not kept

| Option | Measured | Why not |
|---|---|---|
| etcd heartbeats every 50 ms, not 30 | 0.004 to 0.015 cores | It takes 40 ms from the time for which a leader may stall |
| Asking etcd for its status each second, not each 100 ms | 0.01 to 0.03 cores | `status` would name a lost vote or a new leader later |
| Control nodes that are not the feed answer only with news | Not built. Answers are 13 of an idle builder's 18 wake-ups a second | A node must know which of them are alive before it needs one |

## What is left for each GB

In the loops and compute threads of builders, front-ends and storage at 1.85 GB/s, in one profile of an overloaded
machine: `recvmsg` 26%, of which the copy is 11; `splice` 15%; `epoll_wait` 4%; `sendmsg` 4%; `vmsplice` 1%. Page faults
were under 500 a second. Storage's write threads took 0.04 to 0.06 cores on a disk. Nothing there is large and avoidable,
short of [another transport](full-rate.md#why-it-is-not-half).

## Wrong guesses

- **One timer would do for ticks and polls.** Under libfaketime a node whose clock was ahead never started. Asio sets a
  timer that is already due to an absolute time, which libfaketime seems to shift below zero. There are two timers again,
  and no wait is shorter than 50 µs.
- **News is best acted on at once.** A front-end with a fast clock then offered a train before its owner had heard of the
  run, and was declined. News now brings a tick within 10 ms.
- **The sleeping had broken `ASlowDiskIsWaitedForOnceAndNotForEachFile`.** It failed for 36 of 100 seeds before, though for
  none of its five. A disk that goes slow before a repair's first read has no piece to write, so it did not count as stalled.
  A hanging write of the catalog mark now counts too.

## 512 nodes on one machine

With 128 modules, 256 builders and 128 storage nodes there are 157,000 connections. Both ends of each sent a keep-alive probe every second, and each node went through all its links five times a second.

A probe finds a dead machine or cable. A connection whose ends have the same address has neither, so it is now probed once a minute, and looked at only while it owes a payload.
The rare probe is for a reset that a full queue has dropped. Dialers are gone through only while a link is missing.

| Idle, on 8 cores of a busy machine, mostly at -O1, two spells of 5 s | Packets a second | Cores |
|---|---|---|
| Before | 640,000 | 3.55, 3.81 |
| After | 29,000 | 1.53, 1.55 |

**The aim of one core is missed.** What is left is the nodes' reports to three control nodes, five times a second, and the answers. The control nodes' loops take 0.4 cores of it.

Between machines nothing changes: there a builder of that hall handles about 2,000 probes and answers a second, by count. Rarer probes were not built, because a node would then learn of a dead machine only when it needs it.
