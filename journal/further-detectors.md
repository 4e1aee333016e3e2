# Further detectors

## The problem

An instrument has two or three detectors. With a hall for each, run numbers differed, runs could begin a train apart, and there were two folders.
The code took one detector for granted: `config.detector` was on 183 lines in 70 files, and a front-end's number was its module.

## What a detector's data is

A track, as for [programs' sources](further-sources.md), but with the detector's whole `RunSettings`. So it has tables, tunings, constants and blocks with no new code.
One rule of tracks had to go. A program's track decides a train only after its run has, which would let a dead main detector hold up all others.
Instead, a stop never ends the run before a train that any of its detectors has decided.

That had a flaw, found by reading. If the main detector fell silent while another got to the run's last train, the stop for silence could lower nothing, so it had no effect, and the run stayed open.
Such a stop now records its cause all the same, which is what lets the main detector's trains be called lost.

## Telling detectors apart

| Option | Result |
|---|---|
| A detector's number as a parameter wherever constants are looked up | Not built. Numbers change with the configuration's order, and a detector would then get another's constants |
| **A checksum of its name as a field of `Shape`** | Chosen. Constants were already found by shape, and nodes already took only runs of their own shape. No such lookup changed, and two JUNGFRAUs of one size cannot share pedestals. The main detector's is 0, so stored bytes are as before |

## Telling nodes apart

| Option | Result |
|---|---|
| A third field in `NodeId` | Not built. It is in handshakes, certificates and the roster, and code that looks only at the index would silently mix two builders |
| Numbers that follow the main detector's | Not built. Adding a builder would renumber running nodes |
| **Numbers from 1000, 2000 and so on, translated in one wrapper** | Chosen (`protocol/detector_node.h`). Such a node gets a configuration in which its detector is the only one. Front-ends and builders changed in about twenty lines, most of them asking for their own detector's open runs |

A control node keeps a `HallView` and a `Sweeper` for each detector, and one more view of all nodes. Every node must be a witness of the catalog, or one that had seen an entry which the log lost would refuse the restored catalog for good.

## `required`

| Option | Result |
|---|---|
| The run's verdict waits for the track's | Not built. A source that may be 2 s late would delay every train, and fill the builders |
| Clients join the ledgers | Only for rows. `run list` would have to read every ledger |
| **The catalog counts** | Chosen (`catalog/required.h`). It keeps the stretches that are not complete only until all parts have got past them, so its memory follows the lag and not the run's length |

## An EIGER beside others

Alone, it gives its first image any ID. Beside a detector with real IDs that would put images under the wrong trains, and nothing in its stream could show it.
So such a run needs `--first-train`, and begins there for all detectors.

## In the bridge

| Option | Result |
|---|---|
| The bridge reads a stream | Not built. A stream fetches all frames of every train, cannot choose the brightest, and gives nothing between runs or without constants |
| **Live frames as before, and a stream's `FurtherSources` for that one train** | Chosen (`bridge/source_feed.h`). Without `--sources`, the bridge dials only builders, as before |

It holds one train at a time, so its rate is one train for each wait for the slowest source.
