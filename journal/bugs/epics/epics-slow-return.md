# PVs came back 25 s late

A model that had not written the code found this, on real processes of 0.3.1. It followed a reset of the IOC's machine, or a cut of 28 s, though `caget` worked at once.

## Cause

The gateway never left a silent connection, so it waited for libca's echo or for TCP's next retransmission.

## Fix

While an IOC is silent, a scout channel searches for it every 1.5 s at another priority, which gives it a connection of its own. If the scout is answered and the old connection is not, all the IOC's channels move over. They stay if a write is unanswered, since it could arrive after a later one.

## Tests

`test_pvs_come_back_though_their_old_connection_stays_silent`.

## Cost, and what was tried

Further probes on the old connection would only queue behind the first. Reconnecting with no scout would burden an IOC that is merely busy. The first version kept each IOC's state in a `thread_local`, and did nothing: libca runs callbacks one at a time, but on each connection's own thread.

The second version counted only a probe's answer as a sign of life. After a long freeze, PVs that were back were called silent again, or moved, so a device went to `ERROR` up to twice more and refused writes. A model that reviewed it found this in 16 of 16 freezes. A channel's connection now counts too, and `test_a_write_that_outlasts_a_freeze_does_not_block_its_ioc` requires that a PV comes back once.

At first any unanswered write kept the PVs on the old connection, and so did every ramp. A probe now follows each write. The IOC takes requests in order, so its answer shows that the write has arrived (`test_epics_cut_writes.py`).

## Not fixed

PVs still stay if the cut begins in the instant between the read that precedes a write and that answer, or just before a stop. The kernel may hold the write and send it at any time, and it could then follow one that was given on the new connection. Only resetting the socket would rule that out, and it is libca's.
