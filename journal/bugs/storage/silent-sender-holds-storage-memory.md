# A paused builder or source held all of storage's memory

**Found by** models that tested 0.4.0 and 0.5.0. A paused program with a backlog kept the detector's trains from being saved, and with little memory a paused builder delayed all trains by over 5 s.

**Cause.** All offers waited in one line for one memory, and a piece kept its buffer for 5 s though its sender was silent. The same sender's next pieces then got it.

**Fix.** Sources get half of the memory at most, and frames always have room for a piece. While pieces wait for memory, a sender that is silent for 0.7 s loses all its offers. That happens once until it has sent a whole piece, so a very slow link still gets through.

**Tests.** `CrampedReceiver`, `test_a_paused_program_with_a_backlog_delays_no_frames` and `test_a_paused_builder_does_not_hold_all_of_a_storage_nodes_memory`.

**Still open.** With memory for one piece, a node takes pieces from one builder at a time. If that is barely the beam's rate, the second that a pause costs is not made up: in the first report's hall, trains took 1.1 s at the pause, and 5 s a few seconds later.

**Cost.** With sources, a node can hold one piece more than `storage_memory_gb`.
