# Four costs of control outages that stay

Models found these (known issues 2.26, 2.47, 2.59 and 2.88). A model read the code for a fix of each, and wrote none. Each costs time or trains that the ledger calls lost. None gives a wrong answer.

| Issue | What stands in the way |
|---|---|
| 2.26 | The first train is in the entry that starts the run, and the catalog has no clock by which to refuse an entry that commits late. It needs a start that is tentative until front-ends have taken it up, which is a new stored command |
| 2.47 | A control node that has just started cannot know of a program that is paused and still has the train. Waiting less would call such a train lost. Control nodes could hand on what they have heard, which helps only if they restart in turn |
| 2.59 | A node that has lost its quorum cannot tell that its log is still the hall's. The promises are what proves that |
| 2.88 | Only the catalog can end a run and follow the new IDs |

A model later tried 2.88 on a real hall, and found no loss. Skipped IDs cost no later train in an outage that outlasts the buffer (`test_skipped_ids_cost_no_later_train_while_the_control_nodes_are_away`). Any other jump ends the run whether or not the control nodes are up, so the trains after it are of no run.
