# Trains were called lost before they were sent

A model that had not written the code cut off or killed the only front-end for 9 s, and paused the detector meanwhile. About 60 trains were called lost, and were dropped when they came.

With no front-end up, the coordinator went by the clock. But only a front-end can tell that a detector has paused, and one that has just started needs a moment for it.
Until one has been up for 5 s, a train that none has reported now gets its verdict only after a minute, by when a pause would have ended the run.

The cost: if all of a UDP or plugin detector's front-ends stay down, the ledger trails by a minute, and a run with `--trains` finishes that much later.
A run that is stopped, or that an outage of the hall ended, does not wait.

The first version waited only while no front-end was up. After a kill, the verdicts then came before the new process had noticed the silence.

The test is `tests/system/test_udp_absent_front_end.py`.
