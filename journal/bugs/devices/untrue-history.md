# The history gave values that were not in force

A model that had not written the code found this, on real processes of 0.3.1. It did so after a full disk, and for an EPICS setting after a restart. A long query also delayed updates and a stop by seconds on a slow link.

## Cause

One failed write dropped a second's changes with no mark. An EPICS device began with its stored setting, until the driver withdrew it. An answer took 4 MB, and was sent again for each repeat of the question that came meanwhile.

## Fix

Changes and commands wait in memory for the disk, and a query for that time fails meanwhile. Past 128 MB, each property keeps its first and last change, with an unknown between. EPICS devices begin with no stored value. An answer takes 512 kB.

## Tests

`tests/system/test_device_history.py`, `test_a_restart_shows_no_setting_that_the_ioc_no_longer_holds`, and `AnAnswerTakesASlowLinkOnlyAMoment`.

## Cost, and what was tried

A long history takes eight times the round trips. No test reaches the limit of 128 MB.
