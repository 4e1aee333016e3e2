# Empty folders were taken for witnesses

A model that was testing release 0.3.1 found these. The tests are in `test_blank_witnesses.py`.

| How it showed | Cause | Fix |
|---|---|---|
| After an outage, a storage node with a new disk rightly did not count. After one restart it did, and 40 of 60 stored trains were called lost for good. Likewise a restart cancelled the gap in run numbers, so a number was used twice and a merge dropped a saved run | Only the process knew that its folder had been empty. The next one found the copy of the catalog that the first had been given | The label records the newest run and the time. The folder counts as blank while a run from then is open, or the gap is pending |
| The machine with the control nodes and two of six storage nodes got a new disk, and booted first. It began a new hall, and `recover` said that there were no runs | Two storage nodes were enough to begin one | It takes more than half |
| `redundancy` was turned on after an outage. With one node late, 41 stored trains became partial | The number of nodes that prove a loss went by the configuration | It goes by the run |

The time is in the label so that a node which was added during a run still speaks for that run's later trains.

**Cost.** A new hall with half of its storage nodes down waits for them, or for `recover`. `identity.json` may have two more fields.

**Left open.** Two storage nodes that are added while the hall is down look like two lost disks, so 100 run numbers are skipped.
