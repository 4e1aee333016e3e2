# File systems differ

Four bugs had one cause: the code knew only ext4, XFS and tmpfs with room to spare.

**A quota or the last inode stranded a run.** Fullness was judged by free bytes, so the node counted as failing and not as full, and nothing ended the run.
Inodes are in `statvfs`. A quota is not, and `quotactl` differs for each file system. So any write that is refused for lack of room makes the disk full until a trial write passes.

**A lock that failed was taken for held.** All storage nodes then wrote one manifest. An export now needs the lock, and the archive is tried for one when it is labelled and while it is watched.
Refusing everywhere was the first plan. But a fetch has no rival unless its user starts two, and it worked on such file systems, so it still does.

**A removed file that is open stays on NFS**, under another name, and its folder cannot be removed. Each batch of short files now goes to a folder of its own, and what outlives its removal is left for later.

**Sealing punched holes**, which NFS 3 refuses, and only a file with a dropped piece needed it. So it would have failed long after the start. Zeros are written there instead.
Refusing such a disk at the start would have kept a hall from its own stored runs.

A fifth was of another kind. An old `data_dir` got the disks' catalog but not their list of disks, so a disk that had left long ago counted as just lost.
