# The transport

## The problem

One connection carries two kinds of traffic: payloads of 32 KB to 1 MB at 7.4 GB/s in all, and, at
1,000 trains a second, 130,000 small messages a second. CPU per GB is the headline cost.

## Reading

Each read offers the kernel two buffers: the rest of the payload that is under way, at the place that
the node named, and then a 4 KiB window. So one call ends a payload and brings the next frames'
headers, or about a hundred small messages. At most 4 KiB of a payload is copied a second time.
Reading a header and then its body would copy nothing twice, but takes two calls for every message.

All that is sent to a peer in one turn of the loop leaves in one call. Each read, and each MiB
written, then goes to the back of the loop's queue.

`build/bin/bench_links --bytes 0`, four senders, CPU of both ends:

| Requests under way to each sender | Messages a second | CPU µs a message |
|---|---|---|
| 2 | 139,000 | 13.7 |
| 50 | 2,240,000 | 0.82 |

So a message costs under 1 µs, and the rest is the price of waking a thread. The cost of a message
falls as a node gets busier.

## Copying against zero-copy sends

All figures are from a 32-core VM that other work kept at a load of 40 to 90, so they are noisy.

`build/bin/bench_links --bytes N --seconds 1`, CPU-s per GB of both ends, median and range of three:

| Payload | `sendmsg` ([patch](alternatives/builders/copying-sends.patch)) | `vmsplice` and `splice` | `MSG_ZEROCOPY` ([patch](alternatives/builders/msg-zerocopy.patch)) |
|---|---|---|---|
| 32 KiB | 0.86 (0.82-0.88) | 0.88 (0.77-0.94) | 0.99 (0.90-1.11) |
| 256 KiB | 0.32 (0.27-0.38) | 0.30 (0.23-0.30) | 0.45 (0.33-0.52) |

In single runs of 1.5 s, splicing cost 8% and 13% more at 8 and 16 KiB, and 21%, 25% and 31% less at
64 KiB, 256 KiB and 1 MiB. So it starts at 32 KiB, where the two are level.

`bench/record --seconds 8 --rows 128 --cols 128` (67 nodes, 1.85 GB/s, every pixel right), CPU-s per GB:

| | Front-ends | Builders | All |
|---|---|---|---|
| Copying, at e383251 (one run) | 0.42 | 0.92 | 1.85 |
| Splicing, at e383251 (one run) | 0.30 | 0.84 | 1.63 |
| Copying, with the slower library encoder (two runs) | 0.37, 0.41 | 3.59, 3.72 | 4.42, 4.67 |
| Splicing, with the slower library encoder (two runs) | 0.28, 0.35 | 3.53, 3.91 | 4.28, 4.75 |

Splicing won at the front-ends in every pair. With the slow encoder the total's noise hid it. In the
profile the sender's copy (`_copy_from_iter`, 719 samples) is gone, and the receiver's (950 to 1,000)
is what remains of the transport. Far above both, with 8,079 of 12,902 samples on the program's main
threads, was the kernel zeroing pages at their first touch. That profile includes the start, the dark
run and the fetch.

`MSG_ZEROCOPY` copies after all over loopback. It was not tried on a real network card. `sendfile` was
not built: it needs every buffer to lie in a memfd, and an earlier loopback trial gave 0.51 CPU-s per
GB for it against 0.38 for `vmsplice`.

**What splicing costs.** The kernel reads the pages after the call returns, and on loopback even after
the acknowledgement. So only fragments and pieces are spliced, whose receivers check a checksum; a
catalog snapshot is copied. One pipe serves all of a node's links, because a user's pipes are limited
to 64 MiB by default. What a socket does not take is spliced to `/dev/null`, and offered again later.

**A wrong guess.** I expected zero-copy to matter everywhere. With a 256 KiB switch queue, grants are
32 KiB, and there it saves nothing: waking two threads for each grant costs more than the bytes do.

## Telling a dead machine from a paused process

A link into a black hole must go down in about 3 s. A builder that is paused for 3 s or more should
keep its links, because its peers' queues are still good when it wakes.

| Option | Verdict |
|---|---|
| Heartbeats in the stream | A paused process sends none |
| `TCP_USER_TIMEOUT` | It also limits how long data may wait behind a shut window, and a paused receiver's window shuts within milliseconds. Not built |
| Read `TCP_INFO` ([only when it can matter](fixed-cost.md)) | Chosen. A link is dead if nothing has been heard for 2.5 s *and* a retransmission or two probes are unanswered. Keepalive supplies the probes on an idle link |

In `tests/unit/net/outage_test.cpp`, with nftables dropping either direction of an idle or a busy link,
both ends gave up after 2.50 s, and the link was back 0.32 s after healing. A receiver that stopped for
8 s with 64 MB waiting kept its link.

The kernel repeats a lost SYN only after a second, so the dialler gives up on each after 350 ms and
starts again. The price is that nothing connects over a round trip longer than that.

A cut that heals before 2.5 s leaves the link to TCP's own backoff, so traffic may resume up to about
a second after the healing.

## Smaller choices

- **A newer connection replaces an older one, by order of acceptance**, not of hello. After a pause,
  the backlog holds calls that the peer gave up long ago.
- **Cubic** is asked for, because BBR was slower over loopback. A machine whose default is BBR may deny
  that to users other than root (`tcp_allowed_congestion_control`), and they then keep the default.
- **Callers set `SO_REUSEADDR`** and drop a connection to themselves. Otherwise, with `base_port` inside
  the ephemeral range, a caller could hold a node's port and keep that node from starting.
