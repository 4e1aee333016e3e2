# An EPICS motor went on after its move had ended as interrupted

A model that tested the clients found this with random commands to the real motor record. A move got a new target, and another client paused it with `SPMG`. It ended as `interrupted`, and Go then took the motor to the target.

## Cause

If the record is halted before it has set off for a new target, it reports `DMOV` but keeps the target. Only a stop looked for such a target.

## Fix

A move that falls short looks too, if `VAL` is still its own. Under Stop or Pause it stays underway, as any paused move does. Otherwise the target is withdrawn before the move ends.

## Test

`test_a_move_that_is_paused_as_it_turns_round_finishes_after_go` and `test_a_move_that_another_client_has_interrupted_leaves_no_target`.
