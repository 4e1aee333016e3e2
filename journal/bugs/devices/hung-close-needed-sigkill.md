# A program whose driver hung in `close` did not end

A model that had not written the code found this. The server waits for every `close`, and a second signal only moved the wait to the program's exit.

In `serve`, a signal that comes over 3 s after the first now ends the process. Earlier ones are ignored, since wrappers repeat a signal. A limit on `close` was rejected: it would cut a slow ramp to zero short.

`test_a_second_signal_ends_a_program_whose_driver_hangs_in_close` shows it.
