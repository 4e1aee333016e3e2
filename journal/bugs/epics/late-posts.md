# POSTs that were applied late

A model that was testing repeated a start, with its `request_id`, after the console's machine had rebooted, and got a second run. `/api/clock` was the uptime,
so the old reading lay in the future, and was taken for now. The clock now begins at the time of day, and a repeat with a reading that this console cannot
have given ends as `unknown`.

A stop or a tuning was also applied 7 s after it was given, if the control nodes paused. The deadline was checked only before they were called. It is now checked
again when they have answered. A request that has been sent is still repeated for 10 s, and can be applied in that time.

Tests: `tests/system/test_console_deadlines.py`.
