# Costs of control outages that stay

Models found these (known issues 2.26, 2.47, 2.59, 2.87 and 2.88). Each costs time, results, or trains that the ledger calls lost. None gives a wrong answer.
All but 2.88 have an expected failure in `tests/sim/control_stalls_test.cpp`. In 2.88, only the catalog can end a run and follow the new IDs.

## 2.26: a stall between the two steps of a start

The log stalls for 4 s as it commits the run, and the first trains leave the buffers before any front-end hears of them.

Whichever entry fixes the first train can be late. [An attempt to undo such a start](../../triggers.md#a-stall-between-the-two-steps) failed 14 of 70 runs, and no second one was made.

## 2.47: all control nodes restart every 10 s

A track's five unsent trains have no verdict after a minute. A control node that has just started waits 15 s for programs that it has not heard.

**Attempt.** It counted the 15 s from the train's deadline, once the node had listened for 2 s. The scenario then passed.
But a program that had held a train for 30 s, and was paused for 10 s as the nodes returned, lost it under all five seeds. That is now the test `AProgramThatPausesAsAllNodesReturnKeepsItsTrain`.

**Left to try.** The catalog could list the programs, so that none is unknown after a restart. That is a new stored command.

## 2.59: slow disks after a stall of etcd

Storage's disks take 10 s for each job. The catalog is still withheld 3 s after a stall has ended, because a new epoch needs written promises.

**Attempt** ([the patch](../../alternatives/catalog/resume-an-epoch.patch)). The old epoch goes on if every control node has lived since it was last served, all read the same log, and storage knows nothing later. The scenario then passed.
But `simulate --outages` failed under seeds 27, 166 and 380 with "the catalog has not been confirmed", and passes them without the patch. That was not diagnosed. The patch also does nothing while a control node is down.

## 2.87: a builder dies before its verdict

That alone costs no results in the simulator, because another builder takes the train from the front-ends (`ATrainWhoseBuilderDiesIsMeasuredAgain`).
They are lost if the front-ends no longer have it. In the scenario they restart. The train is then adopted from its pieces, which have no results.

No fix was written. It needs results in the storage files, which is a new format, or a builder that measures a stored train again.

## 2.88: a jump of the IDs in an outage

A model later tried 2.88 on a real hall, and found no loss. Skipped IDs cost no later train in an outage that outlasts the buffer (`test_skipped_ids_cost_no_later_train_while_the_control_nodes_are_away`). Any other jump ends the run whether or not the control nodes are up, so the trains after it are of no run.
