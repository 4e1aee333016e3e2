# Two slow fetches starved repair and other readers

**Found by** a model that tested 0.3.1 on real processes.

**How it showed.** Beside two fetches that were paused, or on links of 10 Mbit/s, a third said after 18 s that its trains had no readable copy. A node with an empty disk got nothing back for as long as they lasted.

**Cause.** A storage node keeps 48 pieces in memory for its askers, and gave each up to 24. An asker that waited for a place heard nothing unless the beam was on, and gave the node up after 2 s.

**Fix.** The 48 are shared among the askers, with one share left over. An asker with no piece in hand gets one regardless: every node, and up to 48 clients. One that must wait even so is told that the node is alive.

**Test.** `tests/unit/storage/piece_server_test.cpp`.

**Cost.** With dozens of slow clients at once, a node may hold twice as many pieces as before.
