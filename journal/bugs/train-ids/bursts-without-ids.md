# Trains that were cut at the wrong frames with no timing feed

A model that had not written the code found this by testing release 0.3.1.

## How it showed

Evenly spaced frames were cut differently in each module, with no fault at all. Bursts of 15 frames were stored as trains of 16. After a short burst or a restart, "complete" trains held two triggers.

## Cause

A packet got its train as it came, from a phase that three regular gaps in the arrivals could move. Nothing checked that a train had no rest in it.

## Fix

`BurstCutter` holds packets until it knows where their burst ends, by the headers' timestamps. With none, a rest that is out of place counts only if more follow, since a hold-up looks the same.
Even frames are counted from frame 1, so that all modules agree.

A score for evenness that every uneven gap lowered was lost under frequent hold-ups. It now holds once it is sure.
And at first any three misplaced rests were believed, so a sender that stalled again and again lost trains. They must now end equal bursts that are a period apart.

## Tests

`tests/unit/frontend/right_frames_test.cpp`, and `test_with_no_timing_feed_a_short_burst_shifts_no_later_train`.

## Cost

A train waits for the next one's first frame, or for a rest of at least 0.1 s. For bursts of exactly twice the length, see [doubled-bursts.md](doubled-bursts.md).

## Still open

A model that tested later changes ran 10,000 senders with no timestamps on a fake clock, each with stalls of 50 to 700 ms. One had trains stored with frames of two triggers.
It stood still nearly throughout five seconds, mostly in the middle of bursts. One stall passed for a pause after a short burst, and later ones for the new acquisition's rests.
Taking every long clump for trains that catch up would instead mix triggers if a hold-up follows a real short burst, so that was not done.
`KnownIssueLongStallsWithinBurstsThatFollowEachOtherMixTriggers` shows it.
