# A late source found no room on its node

**Found by** a model that tested 0.5.0. A run that filled the disks stayed unsealed, and lost the source's last trains. Between runs, `status` also left the sources out of the time left.

**Cause.** The forecast spread what a source still owed over all nodes, but its pieces of a range belong in one file. The forecast between runs was not given the sources.

**Fix.** Each node must have room for what is owed of one range. Between runs the configured sources count.

**Tests.** `test_a_run_with_a_late_source_ends_with_room_for_it` and `test_the_recording_time_left_counts_the_sources`.

**Cost.** While a source is behind, a run ends with up to one of its files' worth unused on each node.
