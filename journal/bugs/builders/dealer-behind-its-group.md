# A dealer whose catalog is behind its group

The check of the promises cut one control node off from the other two just as a run began. A group of stream workers got 2 trains of that run and none of the other 133, and counted none as skipped.

For a second or so, both the old and the new coordinator deal. The group's state travels with the workers, so the old one could take over a state that named a run which its own catalog lacked. It took the run for deleted and dropped it, and nobody looks at a run twice.

A run above the catalog's newest cannot have been deleted, so it is now left as it is. Refusing to deal at all while behind was the other choice. That would also hold up older runs if the catalog had been restored without the newest.

The test of rival dealers had missed it, as they all shared one catalog. With one of them stale it failed 20 of 20 seeds before the fix.
