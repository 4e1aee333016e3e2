# A node that came back empty counted for ranges that had not settled

A model that had not written the code found both forms. `status` and `ledger` claimed any one node, one more disk was lost, and 79 and 100 saved trains were gone.

**Cause.** A node reported only settled shares as doubtful. But an open range lies as its verdicts say, and a moving one as it last settled, and no pass refills either.

**Fix.** `UnsettledShares`. When a node starts or its disks change, it doubts those ranges too. It clears an open one once the trains up to then are decided and it has listed every piece that their verdicts give it, and any range once it has found its settled share whole.

**Tests.** Those of `test_unsettled_shares.py` in which a node comes back.

**What failed.** Another model broke the first fix in three ways. It missed verdicts that came after a control outage, and the constants of a deleted dark run. And it doubted at every full check, so a healthy drain claimed no loss at all. The last two have only that model's scripts, which now pass.

**Not chosen.** The reconciler's own doubts would not do. It also sets them while it fetches its new share, so every move would have lowered the claim, and it drops them before the others have finished.

**Cost.** A restarted node lists its open files, and during a run counts as lost for about 3 s more. One that restarts with its disk intact while its ranges move counts as lost until those have settled.
