# Drains that ended too early, or never

Models that had not written the code found these on real processes at 0.3.1.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two nodes "may be switched off". Another paused for 2 s, the two took new trains, and wiping them lost those | Builders and the placer fell back on drained nodes, which took what came | A node closes before it says that it is drained, and starts closed if it has a drain mark. The coordinator never counts on a drained one | `OnceDrainedItGetsNothingThoughTooFewOthersAreLeft` |
| A node that restarted while it drained, or whose disks were unmounted, was drained at once, with the only copy of saved trains | It went by its own listing, which is empty until it knows the catalog, and lacks absent disks | It lists only once it knows the catalog. It also waits for open ranges whose verdicts name it, and for all that are being moved | `test_drains.py` |
| Draining both nodes of one of two machines left all runs on the other | The command counted nodes | It is refused | `test_drains.py` |
| A drain never ended after a killed import, or a stop during the node's trial | It counted ranges that nobody will ever place | It leaves them out | `drain_count_test.cpp` |
| A drain of a node with a read-only disk waited for ever, in silence | It waits for the files to go | It ends with the disk's error. The node is not called drained, since it cannot get the others' promises | `test_drains.py` |
| A drained node that lost power at once was back in service | Its mark was never synced | It is | `test_drains.py` |
| After `redundancy` was turned off, draining one of two nodes never ended | The command went by the configuration, and the placer by each run | It is refused, naming a run that needs two nodes | `test_survival.py` |
| In a hall with an archive, a drain was refused for lack of room | It counted freed frames | It counts what is left | `test_survival.py` |

Refusing pieces from the start of a drain would have been simpler, but a drain and one fault would then cost trains that 0.3.1 saved. So a node stands in until its shelf is empty.
It then closes, and looks at its shelf once more, since a piece may have come during the first look.

The cost is that trains wait, as in any hall of two storage nodes, if one of the two that are left is away.
