# Trains that a merge still dropped

Models that read the merge listed these, and showed them on real processes. Each needs a run that went on in two catalogs.

| How it showed | Cause | Fix |
|---|---|---|
| Trains beyond the end of a dark run left the ledger | Constants must not change, so a run that had them could not grow | It grows and keeps them. If the side without constants prevails, it takes the other's, if a run has used them |
| So did trains beyond the end of a freed run | Storage cannot seal a range whose frames it has freed | The range becomes overdue. An exporter joins the archive's file with the new trains, and it is freed again |
| A train in one side's sealed ledger stayed lost in the other | Sealed ledgers were never compared | Trains that were lost for an outage are opened, and adopted from their pieces |
| An export was stuck if both sides had freed ranges | The archive's file had trains that the ledger called lost, and no piece of them was left | They are opened too, and the nodes that have the other ledger propose its verdicts |

**No new field.** The formats were fixed. A range whose ledger must come back is archived but not sealed, which no other command leads to.
Storage leaves it alone, and that is what keeps the weaker side's ledger. A node reports the range's trains as held until it has proposed all that its ledger has, so the coordinator does not call them lost first.

**Tests.** `test_merged_runs.py`, whose four tests were expected failures, and three in `tests/unit/catalog/merge_test.cpp`.

**Wrong guesses.** An earlier note said that no exporter can join a file from the hall and the archive. One already could, train by train.
I expected the reopened dark run to be sealed again. But the test puts two storage disks back from a backup, which destroys some trains, and a range with such a train was [never sealed](../storage/reopened-range-never-sealed.md).

**Rejected.** Opening every lost train. The new verdict would say that the hall was down, in place of a true reason.

**Cost.** A train that is adopted from its pieces has no results.

**Open.**

- A train stays as it is if the prevailing side calls it partial, or lost for another reason. That needs a node which has been running since the train's trigger and yet knew nothing of its verdict.
- If both sides have made constants from different trains, only one side's are kept.

The test of sealed trains at first failed now and then, [by a race](merge-outran-its-witness.md).
