# Four faults around a detector's pauses

A model that had not written the code found these, with real halls.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With no timing feed, the first trains of a second short acquisition vanished | They had the numbers of recent ones, and counted as repeated packets | Frame 1 after a rest begins a new acquisition | `AShortAcquisitionsSuccessorIsNotTakenForRepeatedPackets` |
| A new acquisition's first trains had the times of the old beat | Timestamps that began anew were ignored | They move the anchor at once | `ANewAcquisitionHasItsOwnTimeAtOnce` |
| If all front-ends restarted as a pause began, trains were called lost before they were sent | A front-end that had heard no ID had no say, so no pause was announced | The pause is then dated by the catalog and their uptime | `test_a_front_ends_restart_as_the_detector_pauses_costs_no_later_train` |
| In a pause just before a run's end a second run could start, and `run stop` left the first recording | The start trusted the map beyond the last train that had come | It waits for that run's last ID | `test_no_run_starts_while_another_awaits_its_last_trains` |

The last fix can delay a start by 0.3 s, if it comes right after the last trigger of the run before.
