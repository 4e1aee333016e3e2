# A JUNGFRAU's dark run had no room for its constants

**Found by** a model that tested 0.4.0. The run was admitted and never finished, and `status` blamed the network.

**Cause.** Constants were taken for twice a fragment. With gain stages they are 25 to 100 times that. A node that refused them did not count as full, so they were not given to another.

**Fix.** Their size is reckoned from the stages, the cells and what the run renews. A start needs that room, and each node keeps it until it has its share. A node that lacks it is full, and is left out.

**Test.** `test_a_jungfraus_dark_run_is_refused_or_has_room_for_its_constants`.

**Cost.** Every cell is counted for a real detector, since it may name any. So a dark run can be refused that would just have fitted.
