# `verify` passed a run that had lost a file

A model that had not written the code found this at 0.3.1, by removing one ledger file from a node with more than 96 files.

A node tells of a removed file only while it remembers it. `verify` compared what it found with the placement only for trains that had lost their redundancy, and a ledger with two copies left had not.

For a range that is not being moved, `verify` now asks each node that answers for its whole share. A node whose audit lacks its ledger or a module's file starts a repair.
The test is in `tests/system/test_survival.py`.

A repair pass after every audit would also cover a forgotten file of parity, which `verify` names but only the scrub restores. It was dropped, because every `verify` would then cost a pass over each range.
