# `status` blamed a healthy link

**Found by** a model that read the code for why `status` calls healthy links slow, and then showed it in the simulator.

**How it showed.** A storage node whose disk failed three times, or whose process restarted three times, was said to have a slow link.

**Cause.** A node that has been away is named by its slower part as measured on its return. It has then had no work, and the link is the default.

**Fix.** The coordinator notes why it was away. A node that answered but was stalled is named for its disk, and one that restarted for its process. It costs nothing.

**Test.** `NoLinkIsBlamed…` in `tests/sim/storage_upkeep_test.cpp`.

**Two more causes**, from new scripts in `limping_storage_test.cpp`:

| Called a slow link | Seeds | Cause | Now |
|---|---|---|---|
| A process that pauses for 2 s | 5 of 5 | While it was silent, its cause was read from its last report, which was of a healthy node | A silent node keeps the cause that it had |
| A sound link, for seconds after one stumble of 0.4 s | 1 of 5 | Its trial counted every moment in which it took under 90% of a share, though it was only given less, and its pieces waited under 10 ms | Such a moment counts only if its measured speed is under 1.2 shares |

Wrong guesses: that two slow disks, or a disk that is slow at times, would be called slow links in the simulator. Neither was, in 5 seeds each.

**Open.** A node that is never away is still named by measured speeds, which can mislead. It is not shown that the cases of [independent-check.md](../../independent-check.md) had this cause.
