# Below the floor, a run's last trains never got verdicts

**Found by** the simulator, with `--machines --seeds 510759` and `590448` (known issue 2.118). A model traced them.

**How it showed.** A storage node had been lost for good, and a second fault left too few for the floor. With two or more builders, the last `buffer_s` of the run had no verdicts after 300 s, where `patience_s` is 45 s.
A hall of real processes did the same.

**Cause.** A front-end gave a fragment up only while no builder claimed it. A train that waits for storage gets a copy in a second builder. When the first gave up, the second was the only holder, so the first got a new copy, and so on.
Earlier trains escaped that because later ones pushed them out of the buffers.

**Fix.** Once a builder has given up a train that is older than the patience, the front-end offers it only to builders that have not tried it and do not say that they are blocked. After twice the patience it offers it to none. The attempts under way go on.

The first fix offered it to no other builder at all. A model that reviewed it found that a run's last train was then lost if its two builders were cut off from storage, though a third could have saved it.

**Cost.** Those trains are now lost like the others. Before, they were saved if storage returned later. A builder that has been idle may not know that it is blocked, so a lone train can wait for twice the patience.

**Tests.** `Machines.BelowTheFloorTheLastTrainsWaitNoLongerThanTheOthers`, `test_a_run_that_ends_below_the_floor_gives_up_its_last_trains_too`,
`Machines.ALoneTrainIsSavedThoughTwoOfThreeBuildersAreCutOffFromStorage`, `Machines.BelowTheFloorALoneTrainDoesNotGoRoundAllBuilders`.

## Two errors of the simulator

| Seeds | The hall | The scenario |
|---|---|---|
| Those two, and 530172 | Was below its floor. In 530172 a dark run stayed open, since constants are not sealed below it | Took a node that is cut off, or whose disk fails, for one that stores. It now mends such a fault at once if the floor needs that node, as it [did for a dead one](lasting-fault-below-the-floor.md) |
| 544412 (known issue 2.119) | Came back from an outage without one node, and without a drive of a node on another machine. It asked for `recover --give-up` | Did not count the drive as lost, because it had been empty. The hall cannot know that. `Machines.AfterAnOutageWithOneAwayAndADriveOfAnotherLostTheOperatorIsAsked` has the story |

I had expected a regression in 544412, and the failing disk to be the cause in the others.
