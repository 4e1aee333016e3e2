# The history called a healthy EPICS device unknown as it started

CI found it, in `test_a_motor_keeps_its_state_while_a_move_waits_for_a_slow_stop`. A model that read the tests had just named that one, but blamed stalls of the machine, and proposed to stop reading the history. There was no stall, and that change would have hidden the bug.

An IOC's values count only once a probe has been answered after a silence. A new link had never been heard, which looked like the longest silence. Runs had always doubted its first 0.1 s, and the history now marks what runs doubt.
The first connection now counts as being heard, since the values are asked for after it. It costs nothing.

That test is unchanged. `test_an_ioc_that_has_just_been_found_is_not_doubted` starts the server nine times.
