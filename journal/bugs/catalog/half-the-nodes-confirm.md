# No change succeeded after the loss that the hall aimed to survive

**Found by** a model that tested declared survival.

**How it showed.** Four storage nodes were on three machines, and the one with two was lost. Trains were saved, but every start and `run wait` exited with 4.

**Cause.** A change needed copies on one node more than the fullest machine has, wherever they were.

**Tried, and undone.** Fewer copies confirmed a change if no loss within the floor took them all, and if every set of nodes that can begin an epoch had one of them. Runs then started.
But a model that tested it lost a confirmed run, with empty control disks, one old folder and one late node. The two sets met in one node, where they had met in two, and the catalog's invariant allows any `f` bad nodes.
An answer of "not yet safe" is true, and a write-off ends it. A forgotten run is worse.

**No rule can do better.** The catalog is to outlast any `f` old, empty or absent storage folders, together with the control nodes' disks. Here `f` is 2, and two nodes are left.
Say that they confirm a start. Later the control disks are empty, one of the two has an old folder, and the other is away. The three nodes that answer look just as they would if there had been no start and one machine were down.
The hall must go on in that case, so it goes on in this one, and forgets the run. Only an operator can say that the lost nodes no longer count.

**What was changed.** `doctor` warns of such a hall beforehand. After the loss, `status` says what waits, and gives the `recover` command. It had said nothing.
The simulator's operator goes by that advice, and so did not write the nodes off in `--machines --seeds 209799`, where a freed range kept its frames for good.

**Tests.** `NoChangeIsConfirmedByHalfOfTheNodesAndStatusSaysWhatToDo`, and `test_doctor_and_status_say_that_changes_wait_once_half_of_the_storage_nodes_are_lost`. `test_runs_start_after_the_loss_of_the_machine_that_the_hall_aims_to_survive` is an expected failure.
