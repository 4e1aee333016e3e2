# A node that came back empty counted for ranges that had not settled

A model that had not written the code found both forms. `status` and `ledger` claimed any one node, one more disk was lost, and 79 and 100 saved trains were gone.

**Cause.** A node reported only settled shares as doubtful. But an open range lies as its verdicts say, and a moving one as it last settled, and no pass refills either.

**Fix.** `UnsettledShares`. When a node checks everything, it also doubts those ranges. It clears an open one once it has listed every piece that the verdicts give it, and any range once that has settled.

**Tests.** The first two of `test_unsettled_shares.py`.

**Not chosen.** The reconciler's own doubts would not do. It also sets them while it fetches its new share, so every move would have lowered the claim, and it drops them before the others have finished.

**Cost.** A restarted node lists its open files. One that restarts with its disk intact while its ranges move counts as lost until those have settled. The open range is still refilled only as it is sealed.
