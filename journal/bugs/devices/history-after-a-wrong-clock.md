# The history was out of order after a wrong clock

A model found this while it fixed the recorded values after a clock step. A change that was stamped an hour ahead came last, and an hour later it was given as the value in force.

## Cause

Changes and commands were sorted, and answers were divided into parts, by their times.

## Fix

The history notes *eras*, which end when the clock steps or the server restarts, and reads them in their own order. Commands go by their row. An answer's next part begins at a bookmark. The file keeps its format, with one more table.

## Tests

`test_history_order.py` and `history_eras_test.cpp`.

## What was not built

The times stay as the clock showed them. Moving earlier ones by each step would be right if the clock had been wrong from the start, but would spoil true times after a slow drift, or when a suspended machine wakes. A server cannot tell which it was.
What 0.3.1 wrote is one era, and stays sorted by time.
