# What a source plugin left behind when it threw

A model that had not written the code found this by testing release 0.3.1.

## How it showed

Frames that a plugin had committed before it threw were stored in the next acquisition's train of the same ID. An exception that was no `std::exception` aborted the front-end.

## Cause

An unfinished train stayed open until four were, and the new frames counted as its duplicates. There was no catch-all.

## Fix

Unfinished trains are forgotten when the source ends, after four further trains, or after `buffer_s` and a period. Any exception is caught.

## Tests

`tests/system/test_source_plugins.py`.

## Cost

None.
