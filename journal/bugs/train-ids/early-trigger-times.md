# Two ways to a time that was a little early

**Found by** the simulator: `--triggers` 431652 (known issue 3.69) and 436748.

**Causes.** Held-up trains were counted back from the last by the configured period, which is too far if triggers come faster. And timestamps are rounded down to 100 ns, so their difference can be short by that.

**Fixes.** They are counted back by the measured pace if that is shorter. A tick is added to each difference.

**Tests.** `…MakesNoTimeEarly…` in `same_trigger_test.cpp`.

**Left.** If the triggers speed up just as a hold-up begins, no arrival has shown the new pace, and a time can still be some milliseconds early (621249). The same packets come if the triggers kept their pace and the hold-up began sooner. Such a time is marked `doubtful`.
