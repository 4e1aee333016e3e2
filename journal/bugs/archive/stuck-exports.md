# One stuck run or folder stopped the archive

Found by a model that tested 0.3.1 as an operator.

| How it showed | Cause | Fix |
|---|---|---|
| A folder that had once been exported to hung, and no later run was archived | The exporter looked for constants in every folder on the user's list | It looks only in the archive |
| Four runs that could not be archived kept all later ones out, and `status` named one | A node got the first 64 jobs, in the order of runs | Exports with trouble come last, and `status` names up to 16 |
| One damaged manifest stopped all freeing | The same oldest 64 ranges were chosen for ever | They are still tried, but others are chosen as if they will fail |

Not chosen: to leave stuck exports out. Their trouble is known only while their jobs are tried, so they would have come back every few seconds.
The cost is that a passing trouble may free newer ranges a little early.

Still open: an exporter that is paused while it holds a manifest's lock keeps that run from being listed until it goes on. Other runs are archived meanwhile, and `status` names the run after a minute.
Taking the lock away, by renaming a copy over the manifest, was worked through and not built. A file system cannot fence the paused process. When it goes on, it renames `.drafts/NAME.part`, which is by then
its successor's half-written file, and lists that with a matching checksum. Nor does the lock say who holds it: it may be a user's `fetch` that has been replacing only copies for an hour.
A later reading found more to fence: the holder appends to the manifest by its path, and clears the folder's other drafts.
Waiting loses nothing, since the hall keeps what is not listed.

The tests are in `test_stuck_exports.py`.
