# Trigger times after a short pause or a jump, and under drift

The first two were known limits ([train-ids.md](train-ids.md)). A model that had not written the code found the third by testing release 0.3.1.

## How it showed

The few trains after a pause of under 0.7 s, or a jump of under `buffer_s`, had the times of the old timing. At a rate that is 5% off, half the times were off by 15 to 33 ms.

## Cause

A verdict fixes its train's time, and came before the new anchor did.

## Fix

A jump, or a pause that the module's timestamps show too, moves the front-end's anchor at once. The trains after it wait until the run has that anchor.

## Tests

`test_the_train_after_a_short_pause_has_its_own_time`.

## Cost

Those trains wait for the next report, or for a quarter of `buffer_s` if the control nodes are down.

## Drift

An anchor can have a pace of its own, which changed the catalog's format. A front-end gives it one when three corrections in a row show the same rate. Hold-ups move the anchor to and fro, and so give none.
`tests/unit/frontend/id_follower_test.cpp` shows both. Until the third correction after a front-end's start, times are as they were: for about 12 trains at 5%, and 35 at 1%.

| Not built | Against |
|---|---|
| Hold every train that is off the map | Any hold-up of 10 ms then uses up buffer. And at 5% an anchor lasts two trains, which is less than it takes to agree on one |
| The arrival time in each verdict | Device values are taken for trains that have no verdict yet |

## Left

Short pauses of a source with no timestamps.
