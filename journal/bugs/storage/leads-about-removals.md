# Six leads about removals

Models that [checked 0.5.0](../../check-of-0.5.0.md) had these from reading. Another model followed them up.

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `run delete` called a run archived whose export had been replaced by a salvage that lacked a module | A salvage calls its folder complete, and only the trains were counted | The stored bytes are counted too | `test_a_salvage_that_lacks_modules_is_no_proof_for_a_deletion` |
| A file that somebody had copied into an export's folder or the archive was listed, and its range freed, with no fsync | Only writers synced | Whoever lists or frees a file syncs it and the manifest, and so does the job that closes a run | `test_files_that_were_copied_into_an_exports_folder_are_synced`, and the next |
| A node that got another catalog did not look again for its pieces of open ranges | Only a change of disks renewed that count | A replaced catalog does too | `RestoredShares.*` in the simulator, which removes a file unseen |

No loss was shown for the second. Two tests that cut the power passed without the fix: on ext4, the direct read and the folder's fsync happen to flush the file. So the tests count the calls.
It costs one fsync for each file, mostly of nothing. The third costs a listing of each open range, during which `status` counts the node as unchecked.

## Ruled out

**A paused control node commits a stale order to free.** Even if it does, no node obeys: [the order has the time of its proof](../archive/stale-orders-to-free.md). The frames become leftovers, and the archive is read again.
`Archiving.AnOrderThatWaitedInPausedControlNodesRemovesNothing` shows that, with no change to the code.

**Bundled rebuilds are not cancelled.** By reading: those that wait are dropped by `is_needed` when the range is placed anew. Only the one bundle under way goes on, with at most 256 trains of pieces up to 16 KiB.
A salvage of that range waits for that bundle alone, and nothing is removed on the strength of either. The wait was not measured.

**Salvage does not restore which keys a run lacked.** By reading: with a copy of the catalog it restores all settings. Without one, the two uses of that field cannot arise. `fetch --as photons` needs a hall, and a master file needs a geometry, which such a salvage lacks too.
That the default gain does not fit is the files' own `gains_misfit`, which is restored.
