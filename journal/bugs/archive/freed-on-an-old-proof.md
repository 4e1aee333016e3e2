# Frames from a backup were freed again, although the archive had lost them

**Found by** a model that tested 0.4.0 as an operator, and fixed by another.

**How it showed.** A freed run's folder was lost from the archive. The operator put its files back on the storage nodes from a backup, and the nodes deleted them within seconds.

**Cause.** The catalog's note that a range is freed served as leave to delete for ever. A node that had been away for a week used it too.

**Fix.** A node deletes only on an order that it has seen arrive, once, and within a minute of its arrival. Frames that it finds at any other time are *leftovers*, which it notes in the catalog.
The range is then treated like one that is yet to be freed: its files are read back, written again if they are missing, and freed by a new order. `fetch` turns to the leftovers if the archive fails it.

**Tests.** `test_restored_frames.py`, and `ANodeThatWasAwayKeepsItsFramesUntilTheArchiveIsReadAgain` in the simulator.

**Rejected.** To take the freeing back. Every other node would then owe a share that it has rightly deleted, each time that one node returns.

**Cost.** What was freed while a node was away is read from the archive once more. If the run has left the archive by then, that node's frames stay until the run is deleted, and `status` warns.
The log has one more command.

**What the first fix broke,** as a reviewing model showed. It timed the order by the exporter's clock, so one wrong clock stopped all freeing. And one node's leftovers of a run that had gone to tape
made the hall call it unarchived and try for ever to write it, which kept new runs out of the archive. The archive is now written only if the leftovers are enough for every train.

**Later.** [A paused node](stale-orders-to-free.md) still obeyed old orders, and [a drain](../storage/drain-with-leftovers.md) waited for leftovers.
