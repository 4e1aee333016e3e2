# `reset` confirmed values that the status had not named

A model found this by reading, and it showed on real processes. With one setting tripped and the disk lost, the status named only that one. `reset` also confirmed the others, from a copy that may be old.

The status gave only the first kind of doubt that it found, and cut its lists at 700 bytes. It now gives all that `reset` confirms. `test_a_reset_confirms_no_value_that_the_status_has_not_named` shows it.

The same model's lead that a `reset` behind a stop could abandon a later move did not show: the move overtakes it, and it is refused (`test_a_reset_that_waits_behind_a_stop_ends_no_later_move`).
