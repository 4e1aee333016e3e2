# No change succeeded after the loss that the hall aimed to survive

**Found by** a model that tested declared survival.

**How it showed.** Four storage nodes were on three machines, and the one with two was lost. Trains were saved, but every start and `run wait` exited with 4.

**Cause.** A change needed copies on one node more than the fullest machine has, wherever they were.

**Tried, and undone.** Fewer copies confirmed a change if no loss within the floor took them all, and if every set of nodes that can begin an epoch had one of them. Runs then started.
But a model that tested it lost a confirmed run, with empty control disks, one old folder and one late node. The two sets met in one node, where they had met in two, and the catalog's invariant allows any `f` bad nodes.
An answer of "not yet safe" is true, and a write-off ends it. A forgotten run is worse.

**Test.** `test_runs_start_after_the_loss_of_the_machine_that_the_hall_aims_to_survive` is an expected failure.
