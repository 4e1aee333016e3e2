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
