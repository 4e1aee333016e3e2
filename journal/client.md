# The client

## Problem

The command line, a Python module and a console all need runs, the ledger, fetch and verify, with the
same answers under faults. Repair on the storage nodes already has to read a range with any node down.

## A client is a node, for one call

A client mirrors the catalog and reads pieces with the same `CatalogMirror` and `RangeReader` as the
storage nodes. So parity, checksums and the choice of a copy exist once, and no frame passes through a
control node.

| Option | For | Against |
|---|---|---|
| One long-lived session on a background thread | No connection cost for each call | Each call still needs a barrier to be fresh; callbacks arrive on a foreign thread, which Python must lock for |
| **One session for each call** | No stale state, no thread, callbacks on the caller's thread | Each call connects and takes a snapshot of the catalog |

Only the second was built, since the command line makes one call a process either way.

A call is a list of steps that the session polls after every event. Callbacks only fill a `Pending`
slot, so a step that throws or is cancelled leaves nothing for a late callback to touch.

Failures are exceptions here, unlike in the protocol code: the kind is the exit code, and both the
command line and Python want exactly that at the top.

A first draft let a finished run be read from a stale catalog when the control nodes had no majority.
It was dead code: the mirror follows only a control node that can write, so it has no catalog then.

## Following the ledger

Verdicts reach a follower in three ways: one by one in log entries, all at once in a snapshot, and
from ledger blocks on storage once their range has left the catalog. All go through one queue. A
snapshot is queued as "all that the run had then", and read from wherever that is kept when its turn
comes. The follower remembers the oldest train not yet shown and the few shown after it, so memory
does not grow with the run. After a snapshot the true order of decision is gone; within each range,
`decided_at` stands in for it.

## Fetch gives whole files or none

If a piece is gone for good, its module's file for that range is left out and named, and the other
files are written. Writing the file without that train would make a complete train read as partial,
and integer gaps read as zeros in EXtra-data.

Failed reads share 12 s of patience. That outlasts the 10 s for which the reader passes over a silent
node, so a short pause of a second node does not fail a fetch. Patience for each read would make a run
with thousands of lost files take hours to fail.

## Verify judges what is there

It passes when every train survives any one further node, on the nodes that answered. It does not
demand the layout, which lags behind a failure. The layout only names the missing file, because a node
that restarted without a file does not know that it had one. A survey is not atomic, so a range that
falls short while repair is moving it is surveyed once more.

## Clocks in status

A node's clock is compared with the median, not with the client's. Its answer was written at some time
between question and arrival, so only an offset outside that interval counts, and a slow node is not
taken for a wrong clock.

## Fetched files are reproducible

The client's tests compare a fetch under faults with a healthy one, byte for byte, and failed whenever
a second ticked between the two. Setting a file-space strategy makes libhdf5 add a superblock
extension, which records the time whatever `H5Pset_obj_track_times` says. The strategy is now the
default. No raw data is ever freed, so chunk allocations still reach the overlay's driver.

## Measured

On a 32-core machine that other work kept at a load of 30 to 60, so the spread is wide.

| Case | Result |
|---|---|
| `ledger --json`, 432,000 rows from 1,688 archived ranges | 0.34 to 0.36 s, 20 MB |
| `fetch` of full-size trains, 4.5 to 6.0 GB with the offsets, all 8 nodes up | 0.6, 0.7, 1.4, 1.4 and 2.1 GB/s; 2.0 GB of memory |
| The same, rebuilding one node's share from parity | 0.7 and 1.5 GB/s |
| `verify` of 5.25 GB | 1.6 and 2.1 s |
| `fetch` of 432,000 trains of four 128-byte fragments, into 6,752 files | 57 s |

The slow fetches spent 4 to 7 s in the kernel, against 1 to 3 s in the fast ones; the cause was not
found. Tiny trains are slow because each piece is requested, offered and pulled on its own.
