# `status` advised to empty folders that had the last copies

**Found by** a model that tested as an operator, and fixed by another.

**How it showed.** Two written-off nodes returned. `status` said to give each an empty folder, the operator did, and no train read back.

**Cause.** The advice had no condition.

**Fix.** While any range depends on the node or has a recorded loss, it says to keep the folder.

**Test.** `test_written_off_copies.py`.

**What is left.** `verify` counts the pieces on written-off nodes, so it passes meanwhile.
