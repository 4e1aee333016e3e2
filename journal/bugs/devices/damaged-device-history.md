# A bad page in the history kept all of a server's devices down

A model that had not written the code found this on real processes. With one page of `history.sqlite` zeroed, the server exited at every start, so no stop reached its motors.

## Cause

The history was opened as the server started, and damage was an error like any other. A bad page that was met later ended all further history.

## Fix

`Database` tells damage from other errors. If a write to the history meets it, the file is renamed to `history.sqlite.damaged` and a new one begins with all current values. `status` warns until the next restart.
A file of another format is still refused and left alone, and a query that meets damage only fails.

## Test

`test_a_damaged_history_is_set_aside_and_keeps_no_device_down` in `test_device_files.py`.

## Cost, and what is left

The sound parts of the old file are out of `history`'s reach. It takes room until it is deleted, or a later damaged file replaces it.
A damaged `settings.sqlite` still stops its server, since settings must not be dropped unasked. With its folder emptied, the server takes them from the control nodes' copy.
