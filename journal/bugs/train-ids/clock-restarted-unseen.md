# A trigger time was 0.5 s early

The simulator found this (`--triggers` 364577), and it was known issue 1.21.

**Cause.** A train's time is counted on from the promptest recent train, by the module's clock. A clock that begins anew is told by its reading going back.
The module had restarted just before its front-end paused, so the last reading was small. It restarted again in the pause, and had passed that reading when the front-end woke. The time between the two starts was taken for a delay of the packets.

**Fix.** If trains were missed, and the clock reads less than the time since the promptest train, it may have begun anew, and that train is forgotten.
Forgetting it after every gap was rejected, as a hold-up just after lost packets would then count as part of the time.

**Tests.** `AClockThatBeganAnewAmongMissedTrainsIsNotCountedOnFromItsOldReading`, and the seed. No cost is known.
