# Races in the tests of the control nodes

| Test | Found by | Cause | Change |
|---|---|---|---|
| `PowerFailsWhileOneIsRejoining`, `ADeadLearnerDoesNotKeepAnotherOut` | Three failures | A slow etcd has a leader at the first look, and is promoted before "catching up" is shown | The learner runs without its JSON gateway, and so is never promoted |
| Three tests that copy a paused etcd's disk | Two failures | The node renamed its note of the voters during the copy | Drafts are not copied |
| `test_a_node_is_not_drained_while_the_file_in_progress_is_on_it` | One failure | The node was slow at first, and left out of every train. It was rightly drained | It waits for a train that relies on the node |
| The tests that use `forgotten` | Reading | A byte that was added to a copy during the node's own write passed for the node's. It would hide all later records, though those were confirmed | The product checks the size after each write |
| `test_etcd_keeps_running_when_a_disk_from_before_a_survival_comes_into_reach` | Reading | The survivor could be killed before it had noted its new voters | It waits for the note |
| The two tests of a train beyond a cut | Reading | The faults had to be in place by the run's 13th trigger | The train is counted from the pause, and both wait for its verdict |
| `ANewReaderStartsFromALargeSnapshot` | Three failures at loads over 150, two of them under TSan | No append of 5 MB ended within its second | Sanitized builds put those entries with no such limit. The others still append them, and the limit is a known issue |
| `test_restarted_control_nodes_do_not_take_an_old_end_for_a_copied_one` | Reading | A slow election would end the epoch that the test needs | A node is not the leader when it is killed |
| `test_a_node_that_was_configured_but_never_started_joins_a_run` | One failure | The new storage node was slow in its first half second, and was still on trial when the run stopped | If it was relieved, the run goes on until it has a file |

A wrong guess was that a busy machine stalls etcd for 1.5 s, which ends an epoch, and stops a hall that lacks more than `f` storage nodes.
In 181 tests at a load of 180 to 260, control nodes lost their quorum only in 11, each of which stops, drains or cuts off members.
