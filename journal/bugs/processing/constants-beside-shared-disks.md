# With fewer disks than nodes, new runs depended on `data_dir`

**Found by** a model that reviewed [an earlier fix](constants-left-in-data-dir.md).

**How it showed.** Three nodes got one disk. Later runs lay on it, but could not be read once `data_dir` was lost, since their constants were only there.

**Cause.** Moving the constants would have put all their copies on that one disk, so they were left alone.

**Fix.** They are copied to the disks, and stay in `data_dir` too.

**Test.** `test_constants_lie_both_in_data_dir_and_on_a_disk_that_the_nodes_share`.

**Cost.** Those constants take twice the room.
