# The console and the bridge

## The problem

Twenty people watch, some on laptops that go to sleep, and the console lives on the machines that
hold etcd. A picture must be under a second old, and no viewer may cost a train.

## Where it runs

| Option | For | Against |
|---|---|---|
| On the coordinator's loop | The catalog is at hand | Any slow request delays verdicts |
| Threads in the control node | No second process | It shares the allocator and the fate: a failed `check` in a ledger read, or a history of five million rows, ends the coordinator |
| A child process, as an ordinary client | Crashes and memory stay apart, and it can have a lower priority | One more process: 15 MB resident and no CPU time while idle, 57 MB after showing 12,000 devices |

The child won. The code that kept NATS running now keeps both. It follows the hall as one client, however many pages are open.

## Pushed or pulled

The usual design keeps the newest message for each viewer and writes it whenever the socket has
room. That bounds the server's memory, but the socket's own buffers are a queue too.
`alternatives/clients/pushed_viewer.py` freezes a viewer for 10 s, with 16 modules of 512 x 128 on loopback:

| | Stale images after the thaw | The oldest |
|---|---|---|
| Pushed | 16 | 10 s |
| Pulled: one message for each `next` | 0, or 1 if it froze with a request open | |

Pulling costs one round trip a message, of about 15 a second. It also says who is really watching:
a hidden tab draws no frames, so it stops asking, and the hall is left alone 10 s later. Long polling
has the same properties, but a browser gives one server only six connections, over all its tabs.

Each message is a whole state, such as all 600 cells of the strip, not a change. That is about 10 KB,
and a page that has missed any number of messages needs no repair.

## The size of the image

A full frame is 4 MB. At five a second for twenty viewers that is 400 MB/s, on the link that etcd
uses. Binned to 560 pixels a side it is 1.1 MB, about what the panel shows on a 1080-line screen.
The pixels travel as numbers, not as a PNG, so that each viewer sets its own colour scale.

## Naming the bottleneck

Full front-end buffers say that something is slow, but not what: a fragment stays until its verdict,
so any slow stage fills them all alike. The rule therefore looks from the disks backwards. Builders'
counts of trains that are coming in, against those that wait for storage, tell the two sets of links
apart. Tests with a slow fsync and with capped links confirm three of the answers on real processes.
The rule cannot tell a front-end's link from a builder's, and does not name one slow link.

The first row that applies is named.

| Condition | Bottleneck |
|---|---|
| No control node can write | The control nodes |
| No storage node answers | Storage |
| A storage node is stalled, or its oldest write is over 0.5 s old | That node's disk |
| No builder answers | The builders |
| No front-end is over 60% full or overflowing | None |
| Half of the builders use over 0.85 cores | Their processing |
| More trains wait in builders than are coming in | A silent storage node, or else the links into storage |
| Otherwise | A silent front-end, or else the links from front-ends to builders |

## Metrics

prometheus-cpp would need a second list of figures, and brings its own HTTP server. The text format
is a few lines over the status that each node already gives, so a new figure is a metric at once.
A thread of its own serves the scrapes. The node's main thread only copies the figures out, for one scrape at a time.
Lost trains needed a counter of their own: the sum over runs falls when a run is deleted, which
Prometheus takes for a restart, and then alerts on all the older losses again. Prometheus 2.42 with
the example files fired `NodeDown`, `FrontendBufferFilling`, `TrainsPartial` and `TrainsLost` on a
hall with a dead front-end and paused storage.

## What went wrong

- The bridge first used a plain ROUTER with a high-water mark of 1, as the stock server does. With two
  clients behind one connection, ZeroMQ dropped the second reply in silence, and a REQ client never
  asks again. The socket now reports a full queue, and the request waits.
- In the first screenshots at 1366 x 768 the Stop button lay outside its panel, and the last time on
  each plot was cut off.
- The hit rate included the second that had just begun, so one train made the readout jump from 10%
  to 50%. A second now appears with its last train.
- The hit rate's readout looked back 3 s. With a front-end dead, every train waits out `buffer_s`
  before it is assembled, so the readout was often blank.

## Trigger to visible

`bench/visible` at the hall's node counts, 16 frames of 512 x 128 a train, 20 s each, on 32 shared
cores at a load of about 30. A train is visible when it or a later one has been painted. That measure
hides a late train, so the time until its own outcome is in the strip is there too.

| p99 / max, s | Image | Outcome | Bridge |
|---|---|---|---|
| No fault | 0.36 / 0.40 | 0.31 / 0.32 | 0.15 / 0.29 |
| A builder killed | 0.50 / 0.52 | 0.36 / 0.38 | 0.35 / 0.36 |
| A builder paused for 3 s | 0.35 / 0.41 | 0.30 / 0.51 | 0.17 / 0.20 |

Those runs are on loopback, and over 10 GbE a full train needs 0.63 s to enter a builder. Added to
0.36 s, that leaves no margin. The console was fetching an image 0.2 s after the last one, at any
phase of the beam. It now fetches as a train is announced, for every other one. With `--entry-s 0.63`,
which caps the builders' links, and 352 frames of 32 x 32, at a load of 40 to 170:

| p99 / max, s | Image | Outcome | Bridge |
|---|---|---|---|
| No fault | 0.79 / 0.87 | 0.94 / 0.97 | 0.69 / 0.69 |
| A builder killed with 90% of a train | 0.79 / 0.86 | 1.22 / 1.40 | 0.78 / 0.78 |
| A builder paused with 90% of a train | 0.80 / 0.84 | 0.98 / 1.63 | 0.70 / 0.78 |

The first version of this benchmark struck whichever builder was busy. On capped links that is one of
seven, at any point of its train, and the kill showed a maximum of only 0.95 s.

Neither table has full-size trains, and the small frames of the second are quicker to draw.
