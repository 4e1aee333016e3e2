# A restart switched a tripped supply on again

A model that tested the clients found this. A driver published 0 V after a trip, and its process died at once. The next driver was given the old 500 V, unasked.

## Cause

`publish` only queued the setting for the thread that writes.

## Fix

It waits for that write, as `remember` does, unless the table has `confirm_settings = false`. A Python driver's own call lets other drivers run meanwhile.

## Cost

A new value of a setting takes a write with no sync, and up to 0.5 s on a disk that is slow. A Python driver's own thread holds the interpreter for that time.
A process that dies between the trip and the end of `publish` still has the old value, and so does a machine that loses power before the next sync.

## Test

`test_a_trip_outlives_a_server_that_dies_straight_after_it`.
