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

## Telling a dead machine from a paused process

A link into a black hole must go down in about 3 s. A builder that is paused for 3 s or more should
keep its links, because its peers' queues are still good when it wakes.

| Option | Verdict |
|---|---|
| Heartbeats in the stream | A paused process sends none |
| `TCP_USER_TIMEOUT` | It also limits how long data may wait behind a shut window, and a paused receiver's window shuts within milliseconds. Not built |
| Read `TCP_INFO` four times a second | Chosen. A link is dead if nothing has been heard for 2.5 s *and* a retransmission or two probes are unanswered. Keepalive supplies the probes on an idle link |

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
