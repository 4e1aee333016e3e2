# Requests that did not name their run

Models that had not written the code found this by testing release 0.3.1.

## How it showed

One `run stop` ended two runs when a control node died before it answered. When the control disks stalled, a stop exited with 3 and then took effect. By reading, a late `GiveUp` or `DeleteRun` could hit another run.

## Cause

A stop meant whichever run was recording when a copy of it arrived. The client passed on one node's refusal while another node's proposal could still commit.

## Fix

The client names the run, and the HTTP and Python calls can name it themselves. After more than one copy it ignores refusals, and ends with 0 or 4. A deletion carries the run's unique ID, from before the prompt. Giving up names the newest run that it means.

## Tests

`tests/sim/requests_test.cpp`, `tests/unit/catalog/give_up_test.cpp`, `tests/unit/client/requests_test.cpp` and `tests/system/test_requests.py`.

## Cost and what is left

A stop that meets no quorum takes 10 s to exit with 4. If it commits late, the run still ends at the time when it was asked to.
