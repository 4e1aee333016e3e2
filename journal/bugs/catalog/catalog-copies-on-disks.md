# A poorer copy of the catalog replaced a better one

Models that were testing and reviewing release 0.3.1 found three ways in which a hall with `disks` forgot finished runs after losing `data_dir`.

| How it showed | Cause | Fix | Test, in `test_catalog_copies.py` |
|---|---|---|---|
| `data_dir` came back from a backup, and the later runs were gone for good | The disks' copies were read only for a blank folder, and overwritten unread | They are compared at every start, and before each renewal | `test_an_old_data_dir_does_not_overwrite_the_disks_copies` |
| One bad byte in one of three copies cost two runs | The copy was chosen by its time of change | Each is replayed, and the furthest is taken | `test_a_damaged_copy_is_passed_over_though_it_is_the_newest` |
| The last run before `down` was missing | Only a timer renewed the copies | A clean stop renews them | `test_a_clean_stop_renews_the_disks_copies` |

Two copies may each have something that the other lacks. The one that must make way is then kept as `catalog-HALL.kept-CRC`, and has its turn at the node's next start. No test covers that.

A read error on a node's copy, or on the notes beside etcd's data, passed for the file's end or for zero. Both now fail the read. That came from reading the code. Only the second has a test, `DataWhoseProgressCannotBeReadIsNotDiscarded`.

**Cost.** Each renewal replays the copy. A disk that hangs delays a node's start by up to 5 s more.

After a crash the disks' copies were still up to about 2 s old. That was [mended later](confirmed-before-copied.md).
