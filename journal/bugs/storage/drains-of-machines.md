# Drains that left one machine, or never ended

A model found these by testing the real programs. `tests/system/test_drains_of_machines.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| Two machines had two storage nodes each. One node was drained, and its neighbour died just after. It deleted its files and said that it might be switched off, with all runs on the other machine | A draining node was exempt from the rule that no node leaves a range to one other machine, since `drain` had checked that once | The exemption is gone. The drain waits for the neighbour |
| Both nodes of one machine were drained at once, in 7 of 9 tries | The check after the order only counted nodes | It also repeats the checks of machines and of runs. Both drains may then be refused |
| On disks that were 45% full, a drain filled the neighbour and ended the recording run after 137 of 220 trains | The estimate of room assumed one piece of parity | If two machines remain, the neighbours must have room for the node's share of a whole copy, and for the rest of a run whose length is known |
| One train that could not be rebuilt made `drain` wait in silence | It looked only at the node's own disk | It exits with 1 if another node cannot complete its share, and nothing has been written for 15 s |

A run of unknown length is not counted, so a drain can still shorten it. The drain itself never ends while a train cannot be rebuilt, because the node may hold what is left of it.
Both are expected failures in `test_known_storage.py`, and no fix was built. An endless run wants all room, so every byte that a drain moves shortens it, and to refuse or hold back the drain would forbid maintenance during a shift.
For the second, a node can tell the catalog only that it holds its whole share. If it said so while it lacked a piece, the draining node would delete its files, also when that piece was only out of reach. A fix needs a stored list of the pieces that are given up.

**A slip in the fix.** Another model, which was testing it, met a drain that never ended. The hall had shrunk so far that new runs were not to survive a machine, and they used a deleted dark run from before. The client sees no deleted runs, and admitted the drain, but the node went by that run's own rule and kept its constants. Those now follow only the hall and the runs that use them, as they did for redundancy. The test is `test_a_deleted_dark_run_keeps_no_machine_that_its_users_can_do_without`.
