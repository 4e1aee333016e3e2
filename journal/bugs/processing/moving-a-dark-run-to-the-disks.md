# The manual's move to the disks failed for dark runs

A model that was testing the operator's tools found it.

**How it showed.** `mv` said that the directory is not empty, and the frames stayed in `data_dir`.

**Cause.** The run's constants had already made its folder on the disk.

**Fix.** The manual merges the folders.

**Test.** The tester's script with the new commands: `survives.disk` became true, and all runs were whole without `data_dir`. There is no new test.
