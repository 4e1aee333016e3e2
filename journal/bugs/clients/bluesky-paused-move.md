# A paused move counted as arrived

A model that had not written the code found this, on real processes of 0.3.1. A plan was paused while it waited for a move to 4, resumed, measured at 1.3, and succeeded.

## Cause

`Motor` pardoned the interruption, trusting the RunEngine to repeat the move. It repeats only what came after its last checkpoint.

## Fix

`Motor` has bluesky's `pause`, which puts the move among the messages that the RunEngine will repeat, unless it is there. A move that the plan itself or an earlier plan stopped is not revived.

## Tests

`tests/system/test_bluesky_pauses.py`.

## Cost, and what was tried

Leaving the status pending would not help, because the RunEngine forgets a group when its wait is cancelled.

The first fix made the whole move in `resume`. A model that tested it found that neither Ctrl-C, a pause nor a suspension could stop that move, since the RunEngine was still paused. `test_a_resumed_move_can_be_paused_again` shows it.
No public interface tells a device whether its move will be repeated, so the fix reaches into the RunEngine.

Another model found that the RunEngine drops those messages if any device's `pause` raises `NoReplayAllowed`, and the plan then went on with the motor short. So `Motor` notices whether they were taken.
At first it then made the move in `resume`, and a third model found that Ctrl-C did not stop it. `resume` now puts the move on the RunEngine's stack of plans, which no device can clear.
Only if a release of bluesky moves that stack too is the move made in `resume`, where it cannot be paused.
