# Trains were saved while their constants had one copy

**Found by** a model that tested as an operator.

**How it showed.** A node with a module's constants died. A run began before their repair, and its trains got full parity. One more disk was lost, and none of them could be read.

**Cause.** Constants have copies for the aim alone. Trains go on being saved after that loss, and neither a start nor a verdict waits for the constants' repair.

**Not fixed.** `test_a_run_that_begins_after_one_loss_survives_the_next` shows it. One more copy for each loss of the floor mends it, but changes the room that every hall needs.
To refuse starts until the repair would stop recording after each death, and would not help a run that is under way.

**Tried, and undone** (b537d2a6). Settled constants got one more copy for each loss of the floor, and the test passed. But a model that read it found that a copy which does not fit would hold up every drain, and that old constants would take a recording run's room.
It did not help on two machines. And since it placed constants anew some time after a start, a folder that had just been copied was out of date: `test_a_released_hall_gains_labels…` failed for that.
The next try should lay the spare copies out with the dark run's first placement, and count them in the room that its start asks for.
