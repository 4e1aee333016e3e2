# Wrong words about copies

Models found these by testing the real programs. `tests/system/test_doubtful_copies.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| `run list` said `archived` after an `export` into the archive had missed a freed file | The failed export was withdrawn with its findings | The exporter first notes the loss on the archive's own export. If that one had ended, it ends again as partial. Otherwise it closes later, and leaves the other's drafts alone |
| After older catalogs were put back, `verify RUN` called freed trains missing | Only the catalog notes a freeing | A range whose ledger is on all its nodes, and whose frames are on none, is checked in the archive |
| A Python connection from before storage nodes were added called trains unreadable | It asked only the nodes that its file had then | Each call that reads storage takes added nodes from the file. A fetch that is under way names those that it cannot reach |
| `fetch` waited for an earlier folder that hung | It looked there for constants | The search gets 10 s, and the constants are otherwise fetched |
| One changed bit in a manifest's `modules` hid a module from `open_run`, and `verify DIR` passed | The first line was not compared with the files | Such a manifest is refused |
| Somebody's file with a module's name kept a disk `leaving`, and counted as sharing it | A folder's ranges were found by names alone | A range that has only such files needs one with a seal or the run's mark |

Costs: a read error during an `export` can end a run's `archived` until the next `export`. A first version left the archive's export unfinished, which blocked all exports into a former archive.
A client whose own file lacks the added nodes still cannot read from them, since the catalog has no addresses.
