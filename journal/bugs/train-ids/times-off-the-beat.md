# Trains that kept no beat never got a new time

Models that had not written the code found both cases.

**How it showed.** When triggers went from 10 to 25 Hz in a run, saved trains got times and device values up to `buffer_s` late, and the rest were lost.
After a long pause, trains with no timestamps that came unsteadily for all of `buffer_s` were lost.

**Cause.** A new anchor needed three trains that were each a period after the last, to within half a period. Timestamps moved it only for late trains.

**Fix.**

- Triggers that have gained a whole period by their timestamps give an anchor with their own pace, down to a sixteenth of the period. One ordinary interval ends that.
- Three early trains give an anchor however they are spaced, since no hold-up makes a train early.
- With no timestamps, so do trains that are over half a second late and have not caught up at all for half a second.
- Such an anchor reaches back to the first train that was at least as late, which may have been held up after the pause.

**What is left.** With no timestamps a high rate looks like trains that catch up, so its pace is not learnt. Times then trail by a few trains, or by about a second at a rate that is much too low.

**Tests.** `tests/unit/frontend/id_follower_test.cpp`, from `TriggerTimesFollowARateThatChangesAltogether` on.

**Cost.** None measured.
