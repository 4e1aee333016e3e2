# What the fixes after 0.3.1 cost the main job

`bench/record --rows 512 --cols 128 --dark-trains 10 --data-dir /dev/shm --rate 2.5 --seconds 16 --check never` ran on an AMD EPYC with 32 cores and no other work.
The two commits took turns, 0.3.1 first. Every run saved 40 of 40 trains at 1.85 GB/s. Pixels were not checked.

| | CPU-seconds for each GB | Trigger to saved, p99 (s) |
|---|---|---|
| 0.3.1 (93543e5) | 1.92, 1.54, 1.82 | 0.58, 0.55, 0.71 |
| 8e39321 | 1.74, 1.67, 1.74 | 0.56, 0.56, 0.62 |

Both medians lie inside the range of 0.3.1, which is too wide to show a change of under a tenth. This does not cover UDP input, `fetch`, devices, real disks or
separate machines. Each fix's own entry gives its cost in delay or availability.

The same was done again once commands waited for the catalog's copies, and etcd had its gate.

| | CPU-seconds for each GB | Of those, the control nodes' | Trigger to saved, p99 (s) | Start to first trigger (s) |
|---|---|---|---|---|
| 0.3.1 (93543e5) | 1.86, 1.55, 1.50 | 0.091, 0.091, 0.087 | 0.58, 0.49, 0.46 | 0.25, 0.15, 0.16 |
| da00f05 | 1.73, 1.59, 1.60 | 0.119, 0.122, 0.115 | 0.57, 0.56, 0.48 | 0.28, 0.33, 0.34 |

The total and the p99 again lie inside the range of 0.3.1. The control nodes need about 30% more CPU, and a start takes about 0.16 s longer.
A hall on one machine signs no messages, so that cost is not in these figures.

And once more with the source of 0.4.0. Both medians again lie inside the range of 0.3.1.

| | CPU-seconds for each GB | Of those, the control nodes' | Trigger to saved, p99 (s) | Start to first trigger (s) |
|---|---|---|---|---|
| 0.3.1 (93543e5) | 2.35, 1.57, 1.60 | 0.103, 0.086, 0.090 | 0.74, 0.49, 0.59 | 0.34, 0.33, 0.31 |
| b50b4f6 | 1.87, 1.59, 1.58 | 0.133, 0.121, 0.119 | 0.69, 0.59, 0.49 | 0.29, 0.39, 0.25 |

## From 0.4.0 to 0.6.0

0.4.0 (85c1d8d) and ddd767c6 took turns on a fresh AMD EPYC with 32 cores, three times each, 0.4.0 first. The difference is all of 0.5.0 as well as the fixes.
The cases are "The hall, to memory" and "Tiny trains, to disk" of [the figures of 0.5.0](figures-of-0.5.0.md#the-hall-on-one-machine). In each run with a result, every train was complete and every pixel right.

| Case | Program | CPU-seconds for each GB | Trigger to saved, p99 (s) | Memory (GB) | Start to first trigger (s) |
|---|---|---|---|---|---|
| The hall | 0.4.0 | No result, 1.59, 1.66 | 0.57, 0.87 | 54, 54 | 0.15, 0.13 |
| | 0.6.0 | 1.57, 1.64, 1.58 | 0.55, 0.60, 0.60 | 59, 58, 60 | 0.18, 0.21, 0.20 |
| Tiny trains at 2 kHz | 0.4.0 | Not kept, 28.4, 28.4 | 0.22, 0.21 | 0.7, 0.7 | 0.12, 0.12 |
| | 0.6.0 | 31.5, 32.7, 31.8 | 0.22, 0.23, 0.22 | 0.8, 0.8, 0.8 | 0.15, 0.14, 0.14 |

The hall costs the same CPU, and about 5 GB more memory. Tiny trains cost 12% more CPU: 19% more in front-ends, and 13% in storage. A start takes up to 0.06 s longer. None of that was traced.
In its first turn, 0.4.0's warm-up run of the hall had not finished after 300 s, and its error displaced the other case's figures. It was the first hall on that machine, so that may not be 0.4.0's doing.
This does not cover UDP input, devices, faults or separate machines.
