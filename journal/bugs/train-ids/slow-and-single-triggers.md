# Slow and single triggers made trains late, or cost them

**Found by** the simulator (known issues 2.139 and 2.140). Of `--blocks --triggers` 6,000,000 to 6,030,000, 1,195 seeds have neither IDs nor timestamps, and 46 of those failed. Of the first 8,000, two with IDs failed too. They are sorted here by their stories, and were not all traced.

| Cause | Seeds | Fix |
|---|---|---|
| Frames counted as evenly triggered only near the configured rate, and never after a pause of 1 s. Each train then waited 1.3 s to be told from a burst, and some were taken for shifted bursts | 38 | Frames that all lie far apart have no part in a burst, at any rate. After a pause, one such train shows that they still come evenly |
| A module counted as a trigger late once it was a period late, though triggers were five periods apart | 8 | The limit is the time to the next trigger, as far as the front-end has waited for that |
| Two single shots had the same distance by chance. The next, which came sooner, waited 0.5 s as a possible spurious trigger | 2 | Triggers that are slower than configured are steady only after four equal distances |

The first fix showed a fourth cause. After single shots the pace is too long, so the first train of a rush did not look late, and refuted its module. A train that the next follows in a rush now counts as held up.

**Wrong guess.** A late module whose next train comes sooner than the others' is catching up. At slow rates that saved two seeds, but it hid a trigger that was missed just before the rate rose. `AMissedOneIsSeenWithNoTimestampsHoweverSoonTheNextComes` showed that, and the two seeds fail again.

**Left** (2.111). A module's last train before a pause is held up by more than a trigger. Its packets are then those of a module that has missed one. Only the others' silence tells the two apart, and their own packets may be held up. So its frames are kept apart, which is the safe mistake.

A late train still waits up to two fifths of `buffer_s` for its module to catch up (2.139). With the facility's IDs, the first train after a steady rate rises waits for the next, as it may be of a spurious trigger. Below a few hertz, or before a pause, that takes over half a second.

Of 50,001 new seeds from 7,000,000, 20 fail: 16 keep a module apart whose hold-up met a pause or single shots, and 4 have that wait. None mixes triggers or has a wrong time. Before, 18 of 8,001 failed.

**Tests.** `tests/unit/frontend/slow_triggers_test.cpp`.
