# Offsets of train IDs that nobody was watching for

The model that wrote the first check of train IDs, [since replaced](../../triggers.md), listed the first four as its limits. Another model found the last, by sending the same streams to that fix and to 0.3.1.

| How it showed | Cause | Fix |
|---|---|---|
| An offset that began while the control nodes were down was stored | Only they compared modules | Three builders hear the same reports, and rule with the same `IdJudge` |
| A refuted module got in after its front-end restarted, if counters could not show the offset | Only the front-end remembered | The judge remembers the offset, and the counter. During a run, a restarted front-end must also pass the test of arrivals that the start required |
| When most modules leapt, a few trains mixed two triggers. With a plugin, all later ones did | The majority was believed before the others were refuted, and only a module's own leap counted against it | The majority waits until the others are refuted, and leaves them the trains that they have passed on |
| At 100 Hz, with counters that differ, an offset of one train was stored | Only arrivals were left to go by | Timestamps that differ by whole periods, as the arrivals do, refute it |
| A module that was N trains late, with its counter N trains ahead, was left out. 0.3.1 stored it | Two witnesses agreed by chance | Timestamps that agree with the IDs outweigh them |

## What cannot be told

With no timestamps, the last stream is byte for byte, and moment for moment, one whose IDs are off by N. One of the two must be misjudged, and we leave the module out and name it.
Likewise a plugin's offset of up to 20 ms that is there from the start is the same as a path that is that much slower. That one is believed, or no fast plugin could be recorded.

## Wrong guess

Timestamps first only cancelled the counters' verdict. The new test of arrivals then refuted the same module, and a start would have been refused too. They now count as agreement of the headers.

## Tests

`tests/system/test_udp_id_offsets.py`, and four tests in `tests/unit/frontend/right_frames_test.cpp`. Its random faults passed 30,000 seeds once.

## Cost

Two more node messages, and 15 small reports a second from each front-end. With no judge at all, trains after a jump or pause wait a quarter of `buffer_s` instead of 0.1 s.
So do those after a jump while one module is silent. A plugin that comes back from a restart over 20 ms late is left out until it has caught up.
