# Incast

## The problem

Sixteen senders start within a millisecond, towards a switch port whose queue holds 256 KiB. A sender
that loses the end of what it has in flight waits 200 ms for TCP's timer. The grants that prevent this
are in [credits.md](credits.md).

## The rig

`bench/incast` gives each sender and the receiver a network namespace on one bridge, with an MTU of
9000 and one packet a segment. The receiver's port is `tbf rate 1gbit burst 32kb limit 256kb`. The
nodes are real, and each burst is a short run. `port_queue_kib = 0` turns grants off.

| Port | A burst |
|---|---|
| Builder | One train: 1 MiB from each of 16 front-ends |
| Storage | 16 trains in 32 ms, one from each of 16 builders |

The share of the link that is used is the bytes through the port, over the time from a burst's first
bulk byte to its last. The port's counter is read every millisecond, and both ends are rounded outwards.

## Results

20 bursts for each row, at e383251. Other work kept the 32-core VM at a load of 70 or more, so the rig
was also run ahead of that work, as `chrt -r 1 bench/incast --bursts 20`. Every train was complete.

| Port | Grants | Priority | Drops | TCP timeouts | Link used | Burst, median and most |
|---|---|---|---|---|---|---|
| Builder | On | Real-time | 0 | 0 | 96.1% | 139, 150 ms |
| Builder | Off | Real-time | 3,774 | 89 | 49.4% | 274, 302 ms |
| Storage | On | Real-time | 0 | 0 | 98.6% | 109, 115 ms |
| Storage | Off | Real-time | 3,366 | 49 | 42.2% | 251, 306 ms |
| Builder | On | Normal | 0 | 0 | 91.6% | 144, 180 ms |
| Builder | Off | Normal | 3,753 | 91 | 46.7% | 283, 510 ms |
| Storage | On | Normal | 0 | 0 | 87.6% | 121, 151 ms |
| Storage | Off | Normal | 3,253 | 42 | 40.6% | 258, 313 ms |

## What limits it

With grants no run dropped a packet, but at normal priority the link's use followed the machine's
load: over all the trials, 39% to 92% at the builder's port and 64% to 88% at storage's. The window of
192 KiB is 1.5 ms of this link, so the port idles whenever the receiver waits longer than that for a
CPU. At 10 Gbit/s the same window is 0.15 ms, so a real hall needs a core free for each node's loop,
or deeper queues with `port_queue_kib` to match. [one-builder.md](one-builder.md) tries that speed.

I guessed that a window of seven eighths of the queue would help. Two runs each way on the storage
port gave 75% and 70%, against 70% and 76% for three quarters, with no drops. That is noise, so the
window keeps its larger margin.
