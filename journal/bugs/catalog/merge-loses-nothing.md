# What a merge of two catalogs dropped

Models that read the merge had listed these, and later ones showed them on real processes. The tests are in `test_merged_catalogs.py` and `tests/unit/catalog/merge_test.cpp`.

| How it showed | Cause | Fix |
|---|---|---|
| A run went on under a restored catalog. The side that had stopped it came back, and the later trains left the ledger | The last, short range had been archived, and the catalog cannot add to a ledger that it no longer has | A run notes its newest saved train, and never ends before it. A storage node gives the ledger back with `ReopenRange`, and the later trains are adopted from their pieces |
| Each side had added a region, and one was gone | The side with the higher revision stood | Both sides' changes since their last common tuning make a new revision, which a recording run goes over to |
| A train from the weaker side was shown under thresholds that had not measured it | Only verdicts were taken over | Its tuning is spliced into the run's |
| A dark run was deleted after `recover`, and a forgotten run could not be read | Constants were kept only for listed runs | They stay until enough storage nodes are back, and go with the next deletion |
| With over 100 forgotten runs, two got one number and one was dropped | The gap was 100 | After `recover` it is 10,000 |

I first dropped the measurements of a train with another tuning. That changes a verdict that has been shown, so the tuning comes along instead.

The simulator (seed 243) caught a mistake in the fix for dark runs: a merge kept one whose constants the other side had already removed, and its placement never settled. Such a run is now dropped, even if an open run would measure with it (seed 9005897).

Copies of release 0.3.1 are merged as they were then, so that its logs give the same catalog. Its runs do not note their newest saved train.

**Left open.** The wider gap only moves the limit, as `test_known_gaps_catalog.py` shows. A real cure is to renumber a run, but its number is in every piece's key and in its files. [merge-reopens-trains.md](merge-reopens-trains.md) has the trains that were still dropped.

The wider gap made one seed of the simulator time out, since its other hall has a folder for every run number. Leaving most of them out would also have left out those of forgotten runs. The cause was the simulated disk, which went through all its files to list one run's. It no longer does, and the workload is as it was.
