# Unsteady packets after a pause, and at a wrong rate

A model that had not written the code found both, by stalling the sender and the nodes under two older UDP tests.

## Trains lost after a long pause

**How it showed.** After a pause longer than `buffer_s`, packets with no timestamps came unsteadily for half of `buffer_s`. Those trains were lost as "not read out". So they were at 0.3.1.

**Cause.** The front-ends had not yet found the new time, so the coordinator ended the pause with the old one, by which the trains were too late.

**Fix.** If the old time would save none of them, it waits for a whole buffer of trains. For a longer unsteady stretch, see [times-off-the-beat.md](times-off-the-beat.md).

**Test.** `test_trains_that_come_unsteadily_after_a_long_pause_are_kept`.

## A run that started at twice the rate

**How it showed.** `run start` succeeded just after a hold-up, although `status` had named the wrong rate a second before.

**Cause.** One uneven sample made the front-end drop its complaint for over a second.

**Fix.** While samples are uneven, a rate that was found wrong stays so if their mean is off too.

**Test.** `tests/unit/frontend/rhythm_check_test.cpp`.

**Cost.** After the rate is put right, starts can be refused for a second longer, or four trains.
