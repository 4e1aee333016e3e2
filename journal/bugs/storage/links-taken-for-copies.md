# A file that a link showed twice was deleted as its own spare

**Found by** a model that tested 0.4.0 as an operator. Another model fixed it, and found the second and third ways by reading.

**How it showed.** Each node's `runs` was moved to its first disk, with a symbolic link left behind. Within seconds of the next start, every node had deleted the whole run.

**Cause.** Three places removed a file because another path had the same pieces. None asked whether that path led to another file.

| Place | Fix |
|---|---|
| Joining a file's parts on a node's disks | Disks that show one file or run folder count once (`aliases.h`). Just before a part is removed, the one that stays is looked up again, and must be another file |
| Merging two names of a file in one folder | The name that is kept is never a link to the other |
| Giving a file up on other nodes' promises | The request names the asker's files, and a node that has one of those in its share does not promise. `status` says why |

**Tests.** `LinkedFileTest`, `ALinkUnderAnotherOfItsNamesDoesNotReplaceAFile`, and the first two in `test_first_disks.py`.

**Wrong guess.** A file's identity was first its inode and time of birth, which are the same on every machine that mounts it. But nodes on fresh, equal disks make their files in the same order and the same tick, so different files would have matched.
It now includes the device and the machine's boot. So one folder of a network file system, given to nodes on two machines, is not recognised.

**Rejected.** To refuse the disk. A link can be at any depth, and can appear at any time.

**Cost.** A listing asks each disk once more. A hard link counts as the same file, so one between two nodes' folders keeps a spare from going until it is removed.
