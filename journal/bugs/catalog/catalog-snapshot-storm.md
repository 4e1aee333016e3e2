# Snapshots buried the control nodes

A model that was testing release 0.5.0 found it (known issues 2.73 and 2.74). Another, reading the code, saw that a snapshot over 1 GiB would abort every control node.

**How it showed.** With recorded arrays of 2 MB/s and control links of 500 Mbit/s, the control nodes grew to 3 GB in 30 s and `run stop` was refused. A client on a slow link was told that there was no majority.

**Cause.** A feed kept 1 MB of entries, which was about one. A mirror that lagged subscribed again each second, and each time a whole snapshot was queued behind the last. A snapshot was one frame, so no heartbeat got past it. Every command downloaded all open files' device values.

**Fix.** The feed has a window of 1 MiB for each link, sends in parts, shares snapshots, and keeps up to 64 MiB of entries once for all. A mirror stays with a feed that is sending. Clients get no device values unless they fetch them, and are told each range's ledger digest, which they can no longer compute. Large values wait while most storage nodes lag. Witnesses and peers send their copies in parts too.

**Tests.** `tests/unit/control/catalog_feed_test.cpp`, `tests/system/devices/test_arrays_on_slow_links.py`. No test builds a catalog of 1 GiB; one checks that no frame grows with the catalog.

**A wrong guess.** Leaving the values out for builders and front-ends too would save most of the traffic. But they are witnesses, and their copies can become the catalog.

**Cost.** Protocol version 11. A control node holds the entries of the last 10 s. A link carries at most 1 MiB of the catalog in a round trip.
