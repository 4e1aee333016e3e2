# Rare failures of the console's and the devices' tests

The tests of devices, EPICS, the console, launching, security and tools ran with a preloaded library that delayed some wake-ups by up to 0.15 s, and some syncs by up to 0.4 s.
The machine had a load of 100 to 500. Those that are new since 0.4.0 ran about 16 times more.

| Failure | Cause | Fix |
|---|---|---|
| With no front-end up, the console named a slow disk instead | Only trains clear a slow node, and it ranked above their absence | It now ranks below missing front-ends and builders |
| The ledger page took 12 s to notice emptied disks | The nodes had restarted in 0.3 s, probably between two statuses. Only the catalog's note of the loss then made it look again | The console counts restarts by uptime |
| A write to an IOC got past the test's filter | A probe went first in its TCP segment, as it did for 8 of 1,000 writes | The filter looks further into the segment |
| etcd's store stayed above 15 MB | What comes during a compaction stays until the next, which is 8 MiB later. The store rested at 1 to 14 MB in nine trials, and at up to 23 MB with four writers | The test goes on writing. The rest does not add up, since the next compaction removes it |
| Emptying two of five storage nodes destroyed no train | Trains avoid a slow node. With one victim's disk capped, none of 39 was destroyed, and `verify` agreed | The test empties four |
| A device was `INIT` after its Python server seemed ready | The server logs to standard output, and in 7 of 34 lives the test took a warning for its own signal | The test waits for its empty line |

Emptying four fixed nodes failed in 2 of 140 runs, as a slow survivor has no copy of the first ledger. With a survivor that has it, 90 of 90 passed.

Three trials of devices called commands late at a load of about 300 on four cores. Their judge allows a shell command 1 s to start, and they are unchanged.
