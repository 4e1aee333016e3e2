# `status` told the operator to empty folders that held the last copies

**Found by** a model that tested 0.5.0 as an operator. Another model fixed it.

**How it showed.** Two of five storage nodes were written off, and returned. `verify` passed, and `status` said to give each an empty folder. After that, none of 40 trains read back whole.

**Cause.** `verify` counted the pieces in written-off folders, which are still read. The advice had no condition, and the others begin to copy only after `patience_s`.

**Fix.** `verify` judges each range without those folders too, and fails while that changes its finding. `status` says to keep the folder while any range depends on the node or has a recorded loss.

**Test.** `test_verify_passes_only_once_written_off_folders_can_be_emptied` and `test_written_off_copies.py`. The finder's script now stops where it demands that `verify` pass.

**Cost.** `verify` fails for as long as the repair takes.
