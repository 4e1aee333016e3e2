# An error on a file was taken for loss, and a dead disk for a working node

A model found these three by testing 0.3.1 on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After one second of read errors, a run never finished, and `fetch` found "no readable copy" until the nodes were restarted | Every failed read became 0xff bytes, so pieces counted as damaged and were forgotten for good. Labels were lost likewise | A sector is bad only if it fails again after the disk has read something else. Otherwise the call fails, and changes nothing. A file with bad sectors is read again at each listing until it is sealed |
| `chmod a-w` made a run unreadable, failed every disk, and ended the next run as `storage_full` | Files were opened for writing in order to read them, a refusal counted as the disk's failure, and a node with no disk in use reported that it was full | Reads open read-only. A refusal counts against no disk, and against the node only if new trains meet it. Disks that are out of use are not measured |
| A node whose only disk had died kept its share for good, so a second loss destroyed the run | Only silence or a wrong folder counted as being away | Each node reads its label from the disk every 5 s, and is away while that fails. Once it has no share, `verify` counts it as silent |

**Tests.** `tests/unit/files/read_errors_test.cpp` and `tests/system/test_unreadable_disks.py`.

**Rejected.** To throw on every read error would have made one bad sector block the repair of its range for good. To count a node as away while it is `stalled` would not do either: an idle node
with a dead disk is stalled only for 3 s after each try, and tries come up to 10 s apart.

**Cost.** One 4 KB read every 5 s. With several disks, a passing read error puts its disk out of use for 2 s, as a write error does.
