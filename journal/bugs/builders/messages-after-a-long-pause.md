# A front-end at 2 kHz answers a long pause's backlog all at once

**Found by** the simulator: `--triggers` 2268 once queued over 50,000 messages on one link (known issue 2.108).

A model traced that seed at 191be6f6. It passes there and at e4e29838, with no fix aimed at it. A front-end of two pauses for 5.2 s, which is 10,400 trains. In the second after it wakes, it sends one builder about 54,000 messages and the other 46,000, most of them `Later`, `Closed` and `Assign`. None of those kinds exceeds 2,500 a second afterwards. So it is about ten messages for each train of the pause, and does not feed itself, but it is near the simulator's limit. Seed 702262 has a pause of 5.9 s, and is over that limit at both commits.

**Not tried.** Dropping the claims that a later one in the same backlog has replaced.

**Test.** `Backlog.OfALongPauseAt2KilohertzCausesNoStormOfMessages` is the expected failure. It needs nothing but a pause of 9 s.
