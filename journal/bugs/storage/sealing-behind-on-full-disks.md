# A run whose sealing had fallen behind left no room to be sealed

**Found by** the simulator (`--blocks --machines`, seed 170), and traced by a model. It needs no blocks.

**How it showed.** With files of one train at 200 Hz, a run ended by itself as the disks filled. The disks then ran out, and it never finished.

**Cause.** A node kept room for the ledgers and indexes of two ranges. But the nodes sealed only about 145 ranges of each second's 200, so about a thousand were waiting at the end.

**Fix.** A node counts the ranges that it has yet to seal. Room for those beyond two is one of its dues, which new trains and repair leave alone, and which the coordinator's forecast does not see. A run's last trains may still use it.

**Cost.** None while sealing keeps up. Otherwise a run ends earlier than it must, since each waiting range is reckoned with as many files as a node can have, at 16 KiB each. That seed's story now saves 729 trains in all, where it saved 3,615 and could not seal them.

**Left open.** Ranges count only once they have a verdict, so those that are recorded while all control nodes are down do not. Nor does a range of a run that has ended, if a later run that has ended is wholly sealed.

**Test.** `FullDisks.SealingThatHasFallenBehindIsLeftItsRoom` failed for each of its five seeds without the fix.
