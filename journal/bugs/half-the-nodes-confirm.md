# No change succeeded after the loss that the hall aimed to survive

**Found by** a model that tested declared survival.

**How it showed.** Four storage nodes were on three machines, and the one with two was lost. Trains were saved, but every start and `run wait` exited with 4.

**Cause.** A change needed copies on one node more than the fullest machine has, wherever they were.

**Fix.** Fewer copies do if no loss within the floor takes them all, and if every set of nodes that can begin an epoch has one of them.

**Tests.** `CopiesThatSpanTheFloorConfirmIfNoRestoreCanMissThem`, and `test_runs_start_after_the_loss_of_the_machine_that_the_hall_aims_to_survive`.

**Cost,** as a reviewing model showed. Such a change is safe against losses within the floor, and not against any `f` nodes: one old folder and one late node on another machine can lose it.

**What is left.** An epoch needs more than half of the storage nodes. So if the loss takes more than half, changes are still not confirmed.
