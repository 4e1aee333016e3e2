# Delivery from builders to storage

## The problem

A train needs 0.63 s to enter a builder, and is not saved until it has also left for storage with its
redundancy. Both the time and the bytes of that second hop depend on two choices.

## In the simulator

| Delivery | Sent / stored | p50, a train every 100 ms | p50, every 180 ms |
|---|---|---|---|
| **Modules stream as they grow, then parity** | 1.20 | 0.74 s | 0.74 s |
| Store and forward: only whole pieces are offered | 1.20 | 1.17 s | 1.16 s |
| The whole train streams to two nodes | 2.00 | 1.78 s, with a growing backlog | 1.01 s |

The times run from trigger to verdict in the simulator: 16 modules of 1 MiB, 20 builders and 8 storage
nodes, with every port capped so that a train enters a builder in 0.63 s. All modules arrive at once
with each trigger. Each figure is the median of three seeds of 40 trains, which differ by at most
0.01 s. All trains were complete.

The simulator's pixels compress only 1.28 times. The 180 ms column loads the storage ports as a ratio
of 2.3 would at 100 ms. It does not shorten a train's way out of its builder, so the gaps between the
rows would be smaller with real data. Computing takes no time in proportion to size, so parity's CPU
cost is not in these figures.

## With real processes

On [67 separate machines](separate-machines.md) with links capped at 310 Mbit/s, in one run of 150
trains for each cell. The input is bursty and uneven: in 3 trains of 12, 80% of the frames are hits
instead of 3%, and a hit gives every fourth module 60 times the light of the others. It compresses
2.2 times, or 1.5 times raw. Every train was complete; no file was read back.

| Delivery | `offset`: p50 / p99 s | Written, MB | `raw`: p50 / p99 s | Written, MB |
|---|---|---|---|---|
| **Modules stream, then parity** | 0.70 / 0.80 | 1,882 | 0.77 / 0.90 | 2,674 |
| Store and forward | 0.82 / 0.92 | 1,881 | 0.96 / 1.04 | 2,674 |
| The whole train to two nodes | 0.75 / 0.94 | 3,145 | 0.92 / 1.02 | 4,498 |

On one busy machine, with a capped network namespace for each node, `offset` gave 0.66 / 0.68,
0.89 / 0.93 and 0.67 / 0.68 s in the same order, with every pixel of 200 trains checked. The copies'
run then took 28 s to close instead of 1 s, because files hold one module and had to be rearranged.

## Why streaming with parity

Modules all end at about the same time, so without streaming the builder's outgoing port idles and
then carries the whole train. That costs 0.12 to 0.23 s.

The simulator overstated the case against copies. While the data compresses well they fit the links,
and are nearly as quick. But they write 67% more, and raw data then fills 97% of the eight storage
links, so it could not fit seven. They would repair more cheaply, by reading one piece for each lost
one instead of 16; that was not measured.

## To repeat it

`alternatives/builders/store-and-forward.patch` was measured at 715ab07, and `whole-copies.patch` at 51219bc.
For the namespaces, build with one of them, and run this as root:

```sh
PYTHONPATH=python TRAINLINE=build/bin/trainline build/venv/bin/python journal/alternatives/builders/capped_hall.py
```

For the simulator, check out ab7410f. Apply `delivery-measure.patch` and then one of the two, all as
they stood at a1f5e86.

```sh
cmake --build build --target test_sim && build/bin/test_sim --gtest_filter='*Delivery*'
```

## Waiting again for a paused storage node

A builder avoided a node for 2 s after parking its pieces, but gets a train only every 4 s. So in the
[independent check](independent-check.md#latency) of ee8d516, nearly every train waited for a paused node afresh. It is now avoided for up to 20 s
while it stays silent. For a pause of 30 s in the simulator, parkings fell from 160 to 80, or to 40 with a limit of 60 s. The shorter
limit was kept, since a healthy node that is parked by mistake may have nothing more to say to that builder.

On separate machines parkings then fell from about 290 to 80, and trains over 1.9 s from about 70 to 12 or fewer. The slowest train
stayed at 2.1 to 2.3 s.
