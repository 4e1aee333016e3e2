# A run stayed open for minutes on full disks

**Found by** the simulator, with `--machines --seeds 115141`, `213143` and `213817`. A model traced it.

**How it showed.** Another program filled so many disks that no train could meet the floor. The run's last trains had no verdict after 180 s, so the run could not be deleted to make room.

**Cause.** Builders began new attempts every 45 s, and stored what fitted on the other nodes. Whenever one of those had more pieces than any before, the coordinator took that for progress of its salvage, and gave all waiting trains another 45 s.

**Fix.** More pieces are no progress while the train's salvage waits for a full node.

**A wrong guess.** That this was the run that stays unsealed with more modules than nodes. That one has all its verdicts.

**Cost.** None is known.

**Test.** `PiecesThatCannotMakeATrainSafeKeepNoRunOpenOnFullDisks` in `tests/sim/salvage_test.cpp`.
