# Trains were saved while their constants had one copy

**Found by** a model that tested as an operator.

**How it showed.** A node with a module's constants died. A run began before their repair, and its trains got full parity. One more disk was lost, and none of them could be read.

**Cause.** Constants have copies for the aim alone. Trains go on being saved after that loss, and neither a start nor a verdict waits for the constants' repair.

**Fix.** Once constants have settled and their nodes are well and have room, they get one more copy for each loss of the floor.

**Test.** `test_a_run_that_begins_after_one_loss_survives_the_next`.

**Rejected.** To refuse starts until the repair. That would stop recording after each death, and would not help a run that is under way.

**Cost.** By default, three copies in place of two. The spare one comes just after `run wait` has returned for the dark run, so that a nearly full disk never holds that up.
