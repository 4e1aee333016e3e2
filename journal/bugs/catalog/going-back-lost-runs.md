# The manual's way back from an upgrade lost old runs

**Found by** a model that tested 0.5.0 as an operator, with the real 0.4.0. Another model fixed it.

**How it showed.** The manual had the operator copy the catalogs, and `disks` if nodes shared them. After going back with that copy, a run's constants were gone for good: 0.5.0 had moved them from `data_dir` to the disks, which were then put back.
In another hall one repair had written files in format 2, and 0.4.0 could not read the run.

**Cause.** The step listed what the new release was known to change at its first start. Repair, drains and moves may change any stored file at any time.

**Fix.** The step asks for all of `data_dir` and `disks`. The programs are unchanged.

**Test.** None, as CI has no older release to go back to. Going back is now the restoring of a whole hall.

**Rejected.** Leaving moved constants in `data_dir` too. It mends the first case only.

**Cost.** Without snapshots, the way back takes as much room as the hall has stored.
