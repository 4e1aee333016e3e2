# `status` blamed a healthy link

**Found by** a model that read the code for why `status` calls healthy links slow, and then showed it in the simulator.

**How it showed.** A storage node whose disk failed three times, or whose process restarted three times, was said to have a slow link.

**Cause.** A node that has been away is named by its slower part as measured on its return. It has then had no work, and the link is the default.

**Fix.** The coordinator notes why it was away. A node that answered but was stalled is named for its disk, and one that restarted for its process. It costs nothing.

**Test.** `NoLinkIsBlamed…` in `tests/sim/storage_upkeep_test.cpp`.

**Open.** A node that is never away is still named by measured speeds, which can mislead. It is not shown that the cases of [independent-check.md](independent-check.md) had this cause.
