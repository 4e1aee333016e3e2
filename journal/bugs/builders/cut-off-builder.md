# One builder without storage held up a dark run

A model that had not written the code found this by testing release 0.3.1.

## How it showed

With one builder cut off from storage, the wait for a dark run never ended. Builders that shared its cache got no constants either, so every start was refused.

## Cause

The client waited for every builder that was up. The builder renewed its claim in the cache with each failed fetch.

## Fix

Once enough builders have the constants for a run to start, the rest get 10 s. A claim is not renewed, so another builder takes it over after 2 s.

## Tests

`tests/system/test_requests.py` and `tests/unit/files/constants_cache_test.cpp`.

## Cost

None.
