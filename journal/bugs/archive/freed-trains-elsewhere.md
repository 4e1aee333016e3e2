# Freed trains were read in only one place

A model found these by testing the real programs. `tests/system/test_freed_elsewhere.py` shows each.

**A retired archive.** A freed run was exported whole into the new archive, and the old one unmounted. `fetch` and `verify RUN` failed, since they looked only where the range had been freed to.
Now each piece comes from the first of the run's archives and exports that has it with the ledger's digest. So an `export` into the archive also mends it from another export.
`verify RUN` passes only if the archive that the range was freed to, or the present one, has it. Nobody is told to keep any other folder, so a copy there is named among the problems.

Wrong guess: that the new archive has an export of its own for every run. It has none for a run that is wholly freed, so the folder is known by its path.

**A new label and a new path.** After `archive.json` was lost and made again, a move of the archive left its freed runs at the old path. The run's folder in the configured archive is now tried too.

**Lost trains.** `verify` took a range with no saved train for a freed one, and so failed where the archive was not mounted. It no longer looks for a folder from which it needs no file.

**Removed files.** With all nodes' files of an archived range removed, `verify` said that the hall had freed them. The nodes' folders look just the same after a freeing that an older catalog
[has forgotten](../storage/doubtful-copies.md), so no fix can tell which it was. It now says what it found, and names both causes. In JSON such trains still count as `freed_trains`, which keeps the console from calling them protected.

Cost: if the archive lacks a file and an export's folder hangs, `fetch` and `verify` wait for that folder where they used to fail.
