# The history kept the last reading of a driver that had failed

A model found this in the manual. Runs call such a reading unknown, and `history` gave its last value for all later times.

## Cause and fix

Only a hang or a silent source marked the history. A failure now does, until a new driver has started.
Reading the code showed two more ways to the same answer. The server repeats all values every 10 minutes, and repeated the last change where a mark had followed it. And a value that came during a doubt was never marked again. Both are mended.

## Test

`test_the_history_has_no_reading_of_a_driver_that_has_failed`.
