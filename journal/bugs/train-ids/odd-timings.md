# Settings in range that lost trains or ended runs

Models that had not written the code found this by testing release 0.3.1.

## How it showed

With `takeover_s = 15` an idle hall lost a third of its trains. A run of a billion trains at 0.1 Hz could not be stopped. With `train_id_step = 100`, a run ended as "storage full" after an outage of the control nodes.

## Cause

Trains were held back for a bunch that was longer than the buffer. The last trigger's time overflowed. Each ID of a span of waiting trains was counted as a train.

## Fix

A bunch lasts at most a quarter of the buffer. Trigger times saturate. Spans are divided by the step.

## Tests

`tests/sim/requests_test.cpp`, `tests/unit/catalog/tunings_test.cpp` and `tests/system/test_requests.py`.

## Cost and what is left

None.
