# A drain below an aim of several nodes never ended

A model that had not written the code found it: three storage nodes, `survive` of two nodes, and `drain`.

**Cause.** `drain` refused only for aims of machines and racks, but a node keeps its files for any aim.

**Fix.** It refuses for nodes too, with exit 3, as the manual says.

**Test.** `test_a_drain_that_leaves_too_few_nodes_for_the_aim_is_refused`.

**Cost.** None.
