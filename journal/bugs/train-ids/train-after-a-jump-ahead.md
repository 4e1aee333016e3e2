# The first trains after a jump ahead

A model found both faults on 0.4.0, testing real halls.

**At 0.5 Hz the first train after the jump was lost.** It waits for the next train to confirm its ID, so the two enter the buffer together. The default buffer had one slot, and shed the first as an overload.
A detector with its own IDs now has at least two slots. That costs no more memory at the peak, as the waiting train was held anyway.
The test is `test_a_jump_ahead_costs_no_train_that_came_though_the_buffer_lasts_for_only_one`.

**Trains were timed up to 1.8 s late if the coordinator paused.** The map from IDs to times was old. It has gone since ([triggers](../../triggers.md)), and the case passed with no change.
`test_trains_after_a_jump_ahead_have_their_times_though_the_coordinator_pauses` holds that.
