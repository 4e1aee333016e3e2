# `status` and `ledger` claimed more than was stored

**Found by** a model that tested as an operator, and fixed by another.

| How it showed | Cause | Fix |
|---|---|---|
| A node knew that it had lost files. A drain began, the claim came back, and one more loss destroyed trains | Damage counted only while the node was `holding`, which a new placement empties | A pass compares the disk with the share that the node last confirmed, also the former one of a moving range. What it misses counts until the range has settled |
| A node that was refilling did not answer `status`, and counted as whole | Only its answer says that it lacks its share, and the coordinator still heard it | The coordinator names the nodes that it counts on. Each that has not answered costs one loss |
| `ledger` claimed a machine while a further source of the run had one copy | It looked only at the detector's part of the run | It takes in the tracks |
| `losses_survived` was 0 although trains were destroyed | A recorded loss only capped it at 0 | It is -1 |

**Tests.** Three in `test_unsettled_shares.py`: `…when_their_range_moves`, `…leaves_status_unanswered` and `…says_so_when_its_nodes_are_back`. For `ledger`, `test_source_claims.py`.

**Cost.** A node that a range moves away from reads its ledger once more. For the few seconds until a loss is recorded, the figure is still 0.
