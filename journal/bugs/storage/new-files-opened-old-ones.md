# Each new file opened the run's earlier ones

A model found this by reading two unreleased fixes together. Before its first write, a file looks for the neighbours' files of its range. That listed all ranges of the run, and a listing opens an `.h5` file that has no ledger beside it, to see whose it is.
With several disks to a node, many have none. So the first train of each range waited for reads whose number grew with the run, and the survey of shared disks repeated them whenever a folder changed. No train was seen to be lost by it.

The look is now for the one range, and the survey remembers which files it has judged. `ANewFileOpensNoEarlierOneAgain` in `tests/unit/disks/open_range_test.cpp` shows it.
