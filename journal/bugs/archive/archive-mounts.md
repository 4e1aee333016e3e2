# One machine's wrong mount stopped the archive

A model found these by testing the real programs as an operator. `tests/system/test_archive_mounts.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| With the archive read-only on one of three machines, no run was archived or freed | A node got its share of the work if it could read the label | Its exporter also says if it may not write there. The others then take its share, and `status` names it |
| Each machine had its own copy of the labelled folder. Nothing was archived, `status` had no warning, and `export` never ended | The node that lists a range missed the others' files and ordered them again. Their writers found them in place | A run whose listings have missed files of every range for 10 s, and over three times, has trouble. Its files are still ordered again now and then |

If no node may write, all keep their jobs: freeing only reads, and the beam may need the room.

An archive that was unmounted just before a write got a run's folder in its mount point, until [a later fix](../storage/tools-and-sick-disks.md).
