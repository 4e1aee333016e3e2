# A file on a server's own disk and on its client's mount counted as two

**Found by** a model, by reading [an earlier fix](../storage/alike-file-systems.md). Another model fixed it.

**How it showed.** Links gave one file to two nodes, one directly and one through a mount. Neither noticed, so one could give up the only copy on the other's promise.

**Cause.** A local file was known by its machine and device, and a mounted one by its inode, so the two never matched.

**Fix.** Each file has a second identity, of its inode, key and time of change. That matches only between a local and a mounted file.

**Rejected.** The inode alone. Equal disks give equal inodes, and every node has a file with the ledger's key, so drains in a mixed hall would hang.

**Test.** `test_no_node_gives_up_a_file_that_another_has_through_its_own_mount_of_one_server`, with FUSE. No NFS server was tried.

**Cost.** One more number for each file in a request to keep.

**Left open.** A mount that makes up its inodes or rounds times to more than a microsecond, and one whose cache still has the time from before the file was sealed. No attribute then tells such a file from a true copy. It was [mended later](../storage/disguised-folders.md).
