# A dark run waited for a very slow storage node

**Found by** the simulator at 0.3.1 (seeds 124122, 618301 and 816477), and traced by a model.

**Cause.** An unsealed range is widened to a node that returns or is no longer held to be slow, since that node may still have its share. Constants were widened too, although such a node has none, and must then make them.

**Fix.** Constants are not widened for that. They still are if the others get nowhere. It costs nothing.

**Test.** `tests/sim/storage_upkeep_test.cpp`. Those seeds tell other stories now.

**Wrong guess.** A node that was 5 to 50 times too slow throughout a dark run did not show it. That node is left out, and the constants took 2 s at most.
