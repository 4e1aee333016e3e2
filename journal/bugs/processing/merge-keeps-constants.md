# A merge deleted constants that a run needed

A model that was testing release 0.3.1 ran `recover` while two storage nodes were away, and deleted a dark run. Those nodes returned with an `offset` run that used it, and removed the last constants. `fetch` and `verify` of that run then died of SIGSEGV.

A deletion keeps the constants that known runs need. The merge took the run in but left the dark run out, because this side had its tombstone. It now takes the dark run back as deleted.
Restores in the logs of earlier releases are replayed as before. `Merge.ADeletedDarkRunKeepsItsConstantsForARunOfTheOtherSide` shows it.

Constants of which only the running nodes had copies were gone by then. That was [mended later](../catalog/merge-loses-nothing.md).
