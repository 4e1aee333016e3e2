# A run that took in its whole outage

**How it showed.** On a very busy machine, `test_stored_outages.py` waited 90 s for a run that a power cut had left open five years before. Its logs were lost.
It passed 48 of 48 times on one core beside up to three busy loops. With the hall's processes paused at random for up to 1.6 s, it timed out in 2 of 72 starts.
One of those runs had 49,562 lost trains after 90 s, where 450 are right, and 1.6 billion to come.

Such a run is ended twice: by the new epoch, at the time when the hall came back, and by the sweeper, at the time when it went down, once storage has spoken.
No run ends before its newest verdict, so any late verdict between the two makes the second come to nothing.

| Cause | Found | Fix |
|---|---|---|
| The hall's return is reckoned from the uptimes in reports. A front-end that had started earlier, and was heard late, recorded a new train into the old run | In both runs' folders, as files of a range beyond 197 million | A front-end does not take up a run that a long outage has ended |
| The sweeper proposed its stop, and then up to 10,000 verdicts, whether or not the log had taken the stop | By reading, and then in the simulator | The verdicts wait for the stop |

The second was the first guess, and does not explain those runs. A margin on the reckoned time was not taken: a report can be late by any time,
and an earlier end could cut off trains that builders stored while the control nodes were down.

**Tests.** `FrontendsThatStartFirst…` and `ARunEndsWithItsPowerCut…` in `tests/sim/races_test.cpp`. Without its fix, each gave a run of over 1,800 trains in 5 of 5 seeds, where at most 480 are right.
With both fixes, 72 of 72 starts under the same pauses gave 450 lost trains.
