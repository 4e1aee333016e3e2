# A Python driver got a move long after its deadline

A model that had not written the code found this, on real processes of 0.3.1. Another driver kept the interpreter's lock for 8 s. The move began 6 s after its client had given up, and after a stop.

## Cause

The deadline was checked before the wait for that lock. The EPICS drivers likewise read several fields, for up to 1.5 s each, between the check and the write.

## Fix

`Context::require_wanted` checks the deadline, and whether a stop has arrived since the command left the queue. The server, the Python runner and both EPICS drivers call it just before they act.

## Tests

`test_a_move_that_waited_for_the_interpreter_obeys_its_deadline_and_a_stop`.

## Cost, and what was tried

Python may still switch threads between that check and the method's first line, as it may between any two lines of the method.
