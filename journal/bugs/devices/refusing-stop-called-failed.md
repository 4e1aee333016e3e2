# A stop that had ended a move was called `failed`

A model that had not written the code suspected this from reading, and a test confirmed it. A Python `stop` that yields is begun after the move has been ended. If it then raised `Refusal`, the outcome was `failed`, which promises that nothing has changed.

It is now `unknown`, as for any later command that does so. `test_a_stop_that_refuses_after_it_has_ended_a_move_is_not_called_failed` shows it.
