# A fetch destroyed the only copy, or a user's edit

Found by models that tested and reviewed 0.3.1 without having written it.

| How it showed | Cause |
|---|---|
| A fetch that renewed a freed run's labels was killed, or met one failed fsync. After the next command, 10 of 30 trains existed nowhere | The old files left for `.drafts/leaving` before the new ones left `.drafts`, and the next command removed `.drafts` unread |
| For one bad byte, a fetch into the archive took nine sound trains out of the run | A changed file was set aside before its successor existed, and was then its successor's only source |
| One bad piece in the archive kept every module of its range from being fetched | The fetch gave up the range, not the module |
| After a failed fetch, the next overwrote a file that the user had edited | Only listed files were checked. Others were renamed over |
| A read error on the manifest emptied it, with the same result | A failed read was taken for the end of the file |
| A hall that was restored from a snapshot cut the archived run down to what it knew | The ledger was believed over files that had more |

## The fix

The code was written for copies that could always be fetched again. Now every file that a fetch writes is a draft, and one class in `replacement.cpp` gives drafts their names.
If a name is taken, it reads the drafts back, requires that they have every train of the files that go, and sets aside any of those that is not provably as it was written.
A file that keeps its name is renamed over, so it is never missing. Before `.drafts` is removed, listed files that are missing are taken back from it, which also completes what 0.3.1 left half done.
A fetch may go into an archived folder that has ever been complete, since its own failure makes the folder incomplete.

A folder whose manifest has more saved trains than the catalog, or a file with a train that the ledger lacks, stops the fetch or export, which says why. A read error on the manifest is an error.

Wrong guess: that the manifest could always get its line first, as it must for new names. After a crash in between, a whole range of sound files would count as edited, and be kept twice.

Another: that a draft can always be renamed. A model that tested this fix found that a fetch failed if `calibration/` was a link to another disk. Such a file is now copied, synced and then named (`test_linked_subfolders.py`).

A third: that the manifest is there to say what must be put back. The manual tells operators to remove a damaged one. A model saw in the code that the only copies in `.drafts` then went with it.
In an archive whose manifest lists no frames, whole ranges' files are now put back unlisted (`test_only_copies_among_the_drafts_outlast_the_manifest`).

## Cost

A replaced file is read back once. Each batch syncs the folder once more. A folder that is fuller than the catalog is not freed until somebody moves it away.

## Tests

`test_file_faults.py` fails each file operation of a fetch, a relabelling fetch, an export and the archive in turn, or ends the process there, and cuts the power under a relabelling fetch.
`test_only_copy.py` has the half-replaced folder, the bad byte and the restored hall. `test_fetched_folders.py` has the edits.
