# Many PVs kept dropping out after their IOC had paused

A model that had not written the code found this with 48,000 PVs of one IOC, on four cores. After a pause of 5 s, the devices swung between `ERROR` and `ON` for over 40 s.

## Cause

Silence ended every monitor, and an answer renewed them all. The next probe waited behind that work for over 1.5 s, and only its answer counted. So the IOC was called silent again.

## Fix

The first value of a new monitor counts as an answer too. A silent IOC's monitors are ignored and no longer ended, since the IOC would have to work through those requests with no answer that the gateway sees.
Later values do not count: an IOC that sends them may still be deaf.

## Test

`test_pvs_come_back_though_renewing_their_monitors_takes_long`. A fast machine does not show the first case, so the test uses 1,000 PVs behind a slow link.
