# Old folders were taken for proof of a loss

**Found by** the simulator, with `--seeds 1009525` at release 0.6.0.

**How it showed.** Two of three storage nodes ran on old folders for 4 s, and got their own back. 2 ms later the catalog noted that a saved train was lost.

**Cause.** It was a note of a loss, and not a verdict. The nodes had looked at the old folders, where the train was indeed missing. An empty listing counted as proof, although each node could see that its folder was older than a run of which it held a share.

**Fix.** Such a node answers a survey as one that lacks a disk. The loss is then noted only after the patience, and names the nodes whose disks may bring it back.

**Test.** `OldFoldersAreNoProofThatTrainsAreLost`. It also shows that the note is taken back within 5 s of the folders' return, which had not been known.

**What stays.** An empty folder looks like a new disk, so its loss is noted after 4 s. If the right folder is mounted between a node's last look and its note, the note is stale until the next pass. The simulator now lets that fault heal for 100 ms.
