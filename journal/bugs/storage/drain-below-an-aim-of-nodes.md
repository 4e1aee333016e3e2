# A drain below an aim of several nodes never ended

A model that had not written the code found it: three storage nodes, `survive` of two nodes, and `drain`.

**Cause.** `drain` refused only for aims of machines and racks, but a node keeps its files for any aim.

**Fix.** It refuses for nodes too, with exit 3, as the manual says.

**What failed.** The first fix checked only the aim that ranks highest, and another model hung a drain with runs for one machine and for two nodes. Each run's aim is checked now.

**Tests.** The two of drains in `test_unsettled_shares.py`.

**Cost.** None.
