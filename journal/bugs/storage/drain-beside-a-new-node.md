# A drain into a large new node was refused

**Found by** a model that tested 0.4.0.

**Cause.** The check took every run to lie evenly on all nodes, also the new one, and so asked each old node for room.

**Fix.** A drain is also allowed if the nodes that have no part in a range have room for the leaving node's whole share of it.

**Test.** `test_a_node_is_drained_into_a_large_new_one_while_the_others_are_nearly_full`.

**Cost.** None.
