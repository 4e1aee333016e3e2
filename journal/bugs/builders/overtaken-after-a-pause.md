# Trains after a pause of about `buffer_s` were overtaken, and lost

A model found it when `test_pauses_of_train_ids_while_the_control_nodes_are_down_cost_no_train` failed once.

**How it showed.** With the control nodes paused, the detector paused for just `buffer_s`. In 6 of 12 runs the next trains were lost as "not read out". The test looks only at the eleventh, so it seldom noticed.

**Cause.** A train that is over `buffer_s` late waits for the catalog, and one that is just under it is handed on. Jitter put these trains on both sides of that limit. A run takes no train after a later one, so those that waited were then refused.

**Fix.** Before a train is handed on, those that wait ahead of it are judged as if their time were up. None of 12 runs then lost a train.

**Test.** `NoneIsOvertakenIfItLastedAboutAsLongAsTheBuffer` in `tests/unit/frontend/unnoted_pause_test.cpp`.

**Cost.** One more look at the waiting trains.
