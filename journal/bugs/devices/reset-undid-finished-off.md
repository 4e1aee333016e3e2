# `reset` switched a supply on after an `off` that had finished

A model that had not written the code found this on real processes. A C++ driver's poll published 0 V, finished the `off`, and then threw. `reset` gave the hardware the earlier 500 V.

The server asked whether a command was underway only at the throw, so the poll counted as a trip. It now also counts a command that has ended in that call, and the device waits for a `set`. `test_a_reset_undoes_no_command_that_finished_just_before_its_driver_failed` shows it.
