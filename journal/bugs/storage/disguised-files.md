# A disguised file counted as two if its folder told nothing

It was left open by [the fix that puts an empty file beside a node's files](disguised-folders.md).

**How it showed.** A node gave up a file on the promise of another that had the same file through a mount. Either the folder took no new file, or the other node saw the file alone, as when a file server follows a link.

**Cause.** The proof was of the folder, and one that could not be made was taken as given.

**Fix.** The asker also gives the files that it would remove a random time of change, up to 1,000 hours ahead. That needs no inode and no block. The other node asks for its own files' times with `AT_STATX_FORCE_SYNC`, and does not promise if one matches, allowing for rounding.
The time is part of a file's identity, so a write to the file voids the promises. A node that cannot set the time keeps the file, and `status` says why.

**Test.** `test_no_node_gives_up_a_disguised_file_whose_folder_tells_nothing`, with an overlay and a mount of one file. No NFS or SMB server was tried.

**Rejected.**

| Option | Why |
|---|---|
| An extended attribute, or a lock | Many mounts pass on neither, so their absence proves nothing |
| To rename the file and have the other node read again | A client's handle survives a rename, and the only copy would be out of reach meanwhile |
| No promise without the empty file | A node with no inode left could never be drained |

**Cost.** A file that stays after all keeps a time in the future. On a file system that keeps only seconds, one handover in a million sees its time on another spare file by chance, and is refused until the node restarts.

**What stays.** A mount that hides the folder, and also answers a forced query with a stale or invented time.
