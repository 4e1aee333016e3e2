# A paused worker missed trains after its dealer restarted

A model that tested the clients found this.

**How it showed.** A worker with `max_lag=60` was paused for 10 s, and the control node restarted meanwhile. The worker got 102 of 170 trains, with `skipped` 0. Such trains were counted only once `max_lag` had passed.

**Cause.** A dealer gives a worker no train from before it joined, and works that time out from the age in the worker's first wish. The worker measured its age on a clock that leaves its own pauses out. So a new dealer took it to have joined 10 s later than it had.

**Fix.** Once it has joined, a worker gives its age by the wall clock if that is larger. That figure is cut to a day, since a dealer ignores a wish whose age is over ten years, as after a clock is first set.

**Test.** `ADealerThatRestartsGivesWorkersTheTrainsOfTheirPause` in `tests/unit/stream/dealing_test.cpp`. With real processes, the worker now gets all 170 trains.

**Cost.** If a worker's clock steps ahead just after it joined, and the dealer then restarts, the worker can get a waiting train of its group from before it joined. Device values that it did not see are `None`.
