# The history had values that runs called unknown

A model found this in the manual. Runs doubt a hung driver or a silent IOC from its last sign of life. The history had the old value for another 3 s or 1.5 s, and a hung driver's readings for good.

## Fix

The doubts that runs go by now also go to the history, dated back to their start: `UNKNOWN` for a driver's state, and `null` for its readings or a PV. When a doubt ends, the value is recorded again. Queries look a second further ahead, since such an entry is written late.

## Test

`test_the_history_has_no_value_for_the_time_of_a_call_that_hangs` and `test_the_history_has_no_value_from_the_start_of_a_stall`. An older test took a `null` in the history for a blocked IOC, and now goes by the device's status.

## `watch` and the console

They told of a hung driver only after 3 s. The history's marks are now also numbered entries of the server's log, which only streams that ask for them get. So they are ordered and resent as changes are, and sent once. That made the device protocol 7.
Sending the doubts of runs instead would repeat them in each batch, which is 150 kB every 2 ms for an IOC with 12,000 PVs. The test is `test_watch_has_no_value_for_the_time_of_a_call_that_hangs`.

## What is left

`get` and Python's `subscribe` do not ask for the marks (`test_a_watch_tells_of_a_call_that_runs_would_doubt`). The state `UNKNOWN` after 0.35 s would end every script's wait for `MOVING` to pass, with any driver that is slow to take a command, and a reading would turn `None` under scripts that compute with it.

## What no program can do

Channel Access does not tell how long a change was on its way, unless the IOC's clock is trusted. So a stall between two probes cannot be seen, and probing more often only shortens it. Doubting the time since the last probe at every change would leave a PV of 10 Hz never known.
A poll that hangs looks like a slow one until it has taken longer than those before it, and a run must take its values within 0.7 s.
