# A removed file of parity was named, but not restored

**Found by** a model that read the code while it fixed [the same for ledgers](verify-removed-ledger.md).

**Cause.** A node with many files forgets the older ones. The placement tells it which modules' files it should have, but only the ledger says where parity belongs.

**Fix.** If an audit finds no parity, the node reads the range's ledger, and repairs the range if any row is its own. That costs one small read in `verify`.

**Rejected.** A repair pass for every audited range without parity would be simpler, but would make `verify` cause work in a healthy hall.

**Test.** `tests/system/test_removed_parity.py`.
