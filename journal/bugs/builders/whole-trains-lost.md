# Trains that were lost although every packet came

A model that had not written the code found this by testing release 0.3.1.

## How it showed

Trains were lost between two pauses, after any pause at 1 Hz, and when a train's packets or a plugin's frames overtook the train before.

## Cause

After a pause it took three trains to find the new time, and trains waited only `buffer_s` for that. A train that came out of order was taken for a wrong ID.

## Fix

After a pause, the trains that have come set the time if no more follow in 0.5 s, and the coordinator applies it even if the next pause has begun.
Bursts are put in the order of their frame numbers, and a plugin's trains in that of their IDs, if the gap is filled soon.

## Tests

`test_trains_between_two_pauses_are_stored`, `test_a_train_may_be_finished_after_the_next`, and the random faults of `tests/unit/frontend/right_frames_test.cpp`.

## Cost

The train after a gap waits 0.1 s for the missing one. A plugin's waits for three more trains, or a quarter of `buffer_s`.
