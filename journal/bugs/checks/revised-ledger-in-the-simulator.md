# A revised train that was in no visible file

**Found by** the simulator's sweep before 0.3.1, in seeds 43760, 132610 and 772240. A model traced it.

**Cause.** It lay in the simulator. In these stories, old folders cover those of all storage nodes, and a given-up train is revised to saved meanwhile. The simulated operator then brings the own folders back, together with
what was stored in the covers. But it copied only keys that the own folder lacked, and a revised ledger has the key of the old one. So it destroyed every copy of the new ledger, and the nodes rightly refused to seal by the old.

**Wrong guess.** The sweep's record took it for a range that the nodes failed to seal again.

**Fix.** The operator keeps the ledger that has more saved modules (`tests/sim/disk.cpp`). With only that changed, 0.3.1's own code passes all three seeds. No check was changed.
