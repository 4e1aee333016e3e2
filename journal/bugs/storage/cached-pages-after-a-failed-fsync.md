# Without direct I/O, bytes that never reached the disk read back as sound

**Found by** a model, by reading. Another reproduced it.

**How it showed.** A small program used `DiskFile` with direct I/O refused, on ext4 over a sparse image whose own disk was full. It wrote 1,024 pages. The first fsync failed, and the second succeeded. All 1,024 pages then read as written, and after a remount none did.

**Cause.** Linux reports a failed write-back once, and marks the pages clean. A storage node truncates a failed append, which drops them. But if that fails too, or the node has died before its fsync, a later scan syncs the file and trusts what it reads.

**Fix.** Each sync drops the file's cached pages, whether it succeeds or not. The same program's read then goes to the disk, and fails with an I/O error.

**Test.** `PageCache.HasNothingOfAFileThatHasBeenSynced` checks the dropping. The failing disk was tried only by hand, and not with a whole hall.

**What stays.** Linux drops no page that another program has mapped.
