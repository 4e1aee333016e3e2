# Recorded values up to 3 ms old

A model's soak of cc480fda saw a few, with a UDP detector under faults (known issue 1.32).

## Cause

By all signs it was [the grid of a twentieth of a period](quick-change-before-trigger.md), which is 5 ms at 10 Hz. That was fixed after the commit that the soak used. The soak's record is gone, so this is not proved.

The test of that fix demanded only that half of the values were right. It now compares each known value with the history, at the file's own trigger time, also as front-ends and builders pause and as all front-ends and control nodes are killed. With the grid put back, it failed with and without faults, by values one and three counts old at 1 kHz. Without the grid it passes.

Two guesses were wrong. The past that a new control node recalls from the servers has every change. And no verdict's time is corrected after its values were taken, as the old test claimed.

## Test

`test_a_real_detectors_trains_have_the_last_change_before_their_triggers`.

## What is left

By reading: if a train's measured time lies before that of the train before it, it gets the values of that later time.
