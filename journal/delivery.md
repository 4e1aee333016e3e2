# Delivery from builders to storage

## The problem

A train needs 0.63 s to enter a builder, and is not saved until it has also left for storage with its
redundancy. Both the time and the bytes of that second hop depend on two choices.

## Options, measured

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

## Why streaming with parity

Modules all end at about the same time, so without streaming the builder's outgoing port idles and
then carries the whole train. Two copies cost 67% more bytes on the wire and on disk. They would
repair more cheaply, by reading one piece for each lost one instead of 16; that was not measured.

## To repeat it

At ab7410f, apply `alternatives/delivery-measure.patch`, and then `store-and-forward.patch` or
`whole-copies.patch` for those rows. The last is good only up to the verdict: it does not seal files.

```sh
cmake --build build --target test_sim && build/bin/test_sim --gtest_filter='*Delivery*'
```
