# Reopened trains were called lost again before the node that had them was asked

A model that checked [the reopening of trains](merge-reopens-trains.md) saw its test fail in 2 of about 30 runs. Another model then saw it in 1 of 36. No release reopens trains.

**How it showed.** After a merge the run finished with the same trains lost, though the node that had returned had their pieces.

**Cause.** The coordinator surveys a node only once it has accepted the merged catalog, and the word of all nodes but one is enough to call a train lost. That is no proof if their disks are old too.
Two sweeps must see a train, which usually gave the node half a second. In the failed run the ledger was sealed again 100 ms after the merge, and 430 ms after its first seal. So the sweep that had first called the trains lost must have counted as one of the two.

**Fix.** A merge makes the coordinator count and time its open trains anew. A train in doubt that is not whole waits, for at most `patience_s`, for every node that has reported with its own folder but was not surveyed.

**Tests.** `TrainsThatAMergeReopensWaitForTheNodeThatCausedIt` in the simulator, which failed under every seed. The test in `test_merged_runs.py` is no longer an expected failure. Only that one can meet the counting anew, and only by chance.

**Rejected.** Waiting for nodes that have never reported. Every recovery without one node would take `patience_s` longer.

**Cost.** If a storage node dies just after a recovery, trains that are in doubt stay open for up to `patience_s`.

**Open.** The trains still stay lost if the node gives no answer in that time, or if the coordinator never hears of it.
