# Two etcd clusters, and voters that were not the control nodes

Models that were testing release 0.3.1 on real processes found these. In all of them etcd's list of members differed from the configuration, and a member that had a leader never compared the two.
The tests are in `test_one_catalog.py` and `tests/unit/etcd/address_test.cpp`. The row on releases has none.

| How it showed | Fix |
|---|---|
| A node marked `sole-survivor` came 9 s after two blank ones. Both clusters served, run numbers were given twice, and saved runs were dropped | It joins the others if they have a quorum. A mark that is not acted on is removed |
| The same if a survivor paused for 10 s | Blank nodes do not found a cluster while one that they saw running is silent. A cluster that lacks some node as a voter looks for another five times a second, and the smaller gives way |
| A backup was started beside the live hall, with its own `base_port`. Its etcd called the old addresses and joined the live cluster, so `run delete` in the copy deleted the live run | The member's address is noted beside its data, and data from another address is not started |
| Two nodes got new addresses, one at a time. Each could reach only the third, whose death stopped the hall | The same: a node that has moved joins as a new member |
| The seat of a node that was absent at the founding outlived its replacement | A seat is known by the node's name, with or without a ticket |
| `control` was lowered while the hall was down, and the dropped nodes kept their votes | Unlisted members are removed after every start too. One that answers is spared, since the file may be the stale one |
| A replaced machine booted again, and the two nodes of one name removed each other's member without end | A node does not oust a running one of its name |
| One node of a later release joined, and its entries made the others exit | A member's name ends with its catalog format, and a node joins only a sponsor with its own |
| With a drained node running, no survivor carried on | A drained node answers the roll call |

I first had the first node carry on by itself when all had moved. That starts etcd on the old addresses for a moment, and the manual has the operator decide, so only a hall with one control node does it.

**Cost.** A node that has moved needs a quorum of the others, all nodes running, or the mark. If a survivor dies for good within seconds, the blank nodes wait until they are restarted.

A survivor that is cut off, and data of 0.3.1, which has no address, were [mended later](cut-off-survivor.md).

**Left open.** Releases are not compared when nodes vote from their disks.
