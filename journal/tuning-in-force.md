# Runs that used another tuning than the one shown

Models that had not written the code found this by testing release 0.3.1.

## How it showed

`--keep hits` threw wanted frames away, with no warning, in five cases: 64 changes were scheduled with `--from`; a client's clock was ahead; a change was made while the detector was stopped; the detector's counter was reset; changes came faster than trains.

## Cause

The catalog kept 64 tunings, even if that dropped the one in force. A change was turned into a train ID once, by the client's clock and a map of IDs that could move later. Each had to begin after the last.

## Fix

Only tunings that are over are forgotten. The client goes by the hall's time. The catalog knows which first trains users have named. Other tunings may share a train, and move with the map of IDs between runs. New fields of the commands turn these rules on, so older logs give the same catalog as before.

## Tests

`tests/unit/catalog/tunings_test.cpp` and `tests/system/test_requests.py`.

## Cost and what is left

The list can grow by an hour of scheduled changes. During a run a change keeps the train that was announced, so after a pause of the detector it can come a second of trains late.

A change that reaches a builder late still lets the older tuning choose the hits (`test_known_requests.py`). A builder could keep all frames while it hears no control node, but a run that is sized for its hits would then overload storage in every outage. That was not tried.
