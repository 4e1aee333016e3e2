# Trains were saved while their constants had one copy

**Found by** a model that tested as an operator.

**How it showed.** A node with a module's constants died. A run began before their repair, and its trains got full parity. One more disk was lost, and none of them could be read.

**Cause.** Constants have copies for the aim alone. Trains go on being saved after that loss, and neither a start nor a verdict waits for the constants' repair.

**Fix.** A dark run's first placement gives its constants spare copies: after the loss that is aimed for, those that are left still meet the floor. On two machines that is two copies on each. The start asks for their room.
A node that cannot fit its copies within 2 s gets a placement without spares, so nothing waits for them. Older constants gain spares only if they are in use and move anyway.
The placement marks them by a further aim of no loss, so stored placements keep their meaning and no format changes.

**Tests.** `test_a_run_that_begins_after_one_loss_survives_the_next`, `SpareConstants.*` in the simulator, and `Protection.SpareConstants…` for all sets of eight nodes.

**Rejected.** To refuse starts until the repair. That would stop recording after each death, and would not help a run that is under way.

**Cost.** Constants take half as much room again for an aim of one, and two thirds more for two. More nodes compute each module's.

**Left open.** Constants of 0.5.0 and earlier, and those whose spares did not fit, were [mended later](constants-without-spares.md).

**Tried, and undone** (b537d2a6). Settled constants got one more copy for each loss of the floor, and the test passed. But a model that read it found that a copy which does not fit would hold up every drain, and that old constants would take a recording run's room.
It did not help on two machines. And since it placed constants anew some time after a start, a folder that had just been copied was out of date: `test_a_released_hall_gains_labels…` failed for that.
