# Device values were unknown while all control nodes were dead

A model that tested 0.3.1 found this. The run lost no train, but each recorded value that changed meanwhile was unknown.

## Cause

Only the control nodes watch the recorded devices, and a new one got just the current values. It could also write a stretch as unknown before it had heard from the servers at all.

## Fix

A server keeps two minutes of each recorded property, with an unknown wherever it did not vouch for it: in a pause, or while an IOC was silent. A control node asks for that as it starts, and writes no train from before its start until it has the answers.

## Tests

`test_values_without_control.py` compares the stored values with the history. `recent_past_test.cpp` has the pauses, silences and clock steps.

## Cost, and what was not built

Up to 128 MB for each server. If a recorded device's server is down as the control nodes return, the ranges from before wait 10 s for it.

The history on disk reaches further back, but knows nothing of pauses, silent IOCs or when a server died, so it would have given stale values as known. Having builders watch would not help, since the brokers die with the control nodes.
