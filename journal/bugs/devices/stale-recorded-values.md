# Runs stored stale values and old units as known

A model that had not written the code found this, on real processes of 0.3.1. It showed after a class was edited, a device moved to another server, a server's clock stepped, and an EPICS record went `INVALID`. The manual admitted it for a frozen IOC's last 1.5 s.

## Cause

A server's horizon was taken to vouch for everything that the recorder had ever heard from it.

- Nothing ended a property or a device that a restarted server lacked, and units were asked for once.
- The server's times never went back, so after a step they stayed in the future.
- An IOC posts alarms to the monitors of few fields besides `VAL`.
- The server vouched for an IOC's values without having heard from it.

## Fix

- After `stale`, whatever is not given again before the next horizon ends. Units come with current values, and a file has a key for each unit.
- Times follow a clock that steps back. The recorder ignores horizons that are over 1 s ahead of its own clock.
- Each such field also watches its record's `STAT`, and then starts its monitor afresh.
- A driver names a value's source with `rely_on`. The horizon waits 0.35 s for each source, and then lists its values as exceptions.

## Tests

`tests/system/test_recorded_truth.py`, `test_any_field_follows_the_alarm_of_its_record`, and `tests/unit/device_recorder/timeline_test.cpp`.

## Cost, and what was tried

The device protocol has three more fields. An IOC is probed every 0.1 s, and a field takes a second channel. Values are unknown while the coordinator's clock is over 1 s behind a device server's, since two clocks cannot tell which is wrong. Holding the whole horizon back for a silent IOC was rejected, as it would make the server's other devices unknown.
