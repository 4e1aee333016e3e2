# A paused move counted as arrived

A model that had not written the code found this, on real processes of 0.3.1. A plan was paused while it waited for a move to 4, resumed, measured at 1.3, and succeeded.

## Cause

`Motor` pardoned the interruption, trusting the RunEngine to repeat the move. It repeats only what came after its last checkpoint.

## Fix

`Motor` has bluesky's `pause` and `resume`. `resume` gives the move again, and returns on arrival. A move that the plan itself or an earlier plan stopped is not revived.

## Tests

`tests/system/test_bluesky_pauses.py`.

## Cost, and what was tried

Motors resume one after another, and before a suspender's `post_plan`. Leaving the status pending would not help, because the RunEngine forgets a group when its wait is cancelled. No public interface tells a device whether its move will be repeated.
