# Subvolumes counted as disks, and two mounts of one file as copies

**Found by** a model, by reading its own [fix for links](links-taken-for-copies.md). Another model fixed it.

**How it showed.** With three subvolumes of one btrfs as `disks`, `status` claimed to survive any disk. A node gave up its only copy of a file that another node had through a second mount of the same server.

**Cause.** Both went by the device number. Each subvolume and ZFS dataset has its own, and so has each machine's mount of a network file system.

**Fix.** A btrfs counts as the block device that the table of mounts names, and a dataset as its pool. On network file systems, a request to keep a file names it by its inode and its key alone.

**Test.** `test_alike_file_systems.py`, with a real btrfs and two FUSE mounts. ZFS has only a unit test with a made-up table, and no NFS server was tried.

**Rejected.** Adding the time of the last change. It can differ between two looks at one file, and a difference permits a removal.

**Cost.** If two servers' copies of a file have the same inode, a spare stays, and `status` says why.

**Left open.** A server beside its client was [mended later](../devices/server-and-its-client.md). Nothing recognises a mount that makes up its inodes, or a hardware RAID's volume.
