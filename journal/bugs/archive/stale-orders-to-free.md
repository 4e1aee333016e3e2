# A paused node freed frames on an old reading of the archive

**Found by** a model that reviewed [an earlier fix](freed-on-an-old-proof.md).

**How it showed.** A storage node was paused or cut off while a range was freed, and the archive then failed. The node came back, caught up with the log and removed its frames.

**Cause.** An order's age counted from its arrival. The first fix had used the exporter's clock, and one wrong clock had stopped all freeing.

**Fix.** The exporter stamps the order with the hall's time at which its check ended. The node compares that with the hall's time as the control nodes last told it, plus all that may have passed since it asked.
It drops an order that arrives over 10 s late, and checks the age again just before it removes. A dropped order makes leftovers, for which the archive is read again.

**Tests.** `Archiving.SoDoes…` and `ANodeWithAWrongClockFreesLikeTheOthers` in the simulator.

**Rejected.** To date an order by the log's length in the control nodes' heartbeats. A control node that was paused with the storage node reports an old length.

**Cost.** The archive is read again for an order that took over 10 s. Orders that 0.5.0 has logged have no time, and count as old.
