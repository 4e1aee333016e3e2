# Runs had a value for the end of a long call, and while a failed driver closed

A model that tested the clients found all three with no fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The last second of a call of 2.5 s had the value from before it as known | A doubt that ended with no change was forgotten for the trains that had not been sampled yet. That is right only for an IOC, whose changes queue | After a doubt of over half a second, the server gives the state anew, as a late change | `test_no_train_has_a_value_from_before_a_call_that_took_long`, `StaysUnknownForALongCallThatHasReturned` |
| A driver whose poll had failed was vouched for while its `close` blocked | Nothing watched that call | It is watched like a command | The first of those |
| The history lacked an IOC's silence that began just after another | Its mark was dated before the end of the first | It comes after the last mark | `HasNoMarkOfASilenceBeforeTheEndOfTheLast` |

Publishing the state as an ordinary change was rejected. A script that waits for `ON` after a move would have seen it just before `MOVING`. So only the streams of runs get it, as a mark, and the protocol's messages are the same.

## Cost

Trains during a call of 0.5 to 1.3 s now have no values of that device, as the manual said.
