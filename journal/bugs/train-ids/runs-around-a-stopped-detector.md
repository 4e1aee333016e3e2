# Runs that began or ended at trains that never came

A model that had not written the code found this by testing release 0.3.1.

## How it showed

A run that was started right after the detector began as late as the detector had been stopped. One that was stopped right after it stayed open, and took trains of the next acquisition.

## Cause

Both took their train from the map of IDs to times, which runs on without the detector.

## Fix

A start waits until the map fits the trains that have lately come. A stop waits until the train that the map expects has come, or the IDs have stopped, and then ends at the newest.

## Tests

The last two tests of `tests/system/test_udp_right_frames.py`.

## Cost

With a real detector, `run stop` waits for the front-ends' next reports, and for about a second if the detector has just stopped.
