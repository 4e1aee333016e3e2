# Baseline

Commit `d2bbf1b96805cf12fb6b1e70a921edfc1434f090`, tagged `baseline`, is the first that records a run
end to end and passes `scripts/test`. It compresses with ISA-L and copies what it sends.

`bench/record --seconds 10` (16/40/8/3 nodes, 352 × 64 × 64 at 10 Hz, 0.461 GB/s), on an otherwise
idle 32-core virtual machine, alternating with commit `cdeb869`. Every run had 100 of 100 trains
complete and every pixel right.

| | Baseline | `cdeb869` |
|---|---|---|
| CPU-s per GB | 7.35, 8.82, 8.17 | 4.90, 4.08, 4.07 |
| Builders | 5.31, 6.32, 5.82 | 2.28, 1.92, 1.93 |
| Storage | 0.74, 0.88, 0.84 | 0.98, 0.80, 0.80 |
| Control | 0.72, 0.87, 0.82 | 1.00, 0.82, 0.81 |
| Front-ends | 0.59, 0.74, 0.69 | 0.65, 0.54, 0.54 |
| Trigger to saved, p50 (s) | 0.23, 0.30, 0.26 | 0.11, 0.09, 0.09 |
| p99 (s) | 0.36, 0.34, 0.32 | 0.14, 0.11, 0.11 |
| Maximum (s) | 0.40, 0.35, 0.33 | 0.15, 0.11, 0.11 |
| Peak memory (GB) | 10.3, 11.1, 11.0 | 8.9, 8.9, 8.9 |
| Compression | 2.04 | 2.28 |

The encoder accounts for nearly all of the gain. Zero-copy sends hardly show at this size.
