# A builder that had recovered was called stalled

**Found by** the simulator's seed 744941: a minute after it had been slow, a builder that was waiting for the control nodes was "too slow at processing its trains".

**Cause.** Its speed was judged by its last two batches of frames, however old they were.

**Fix.** They count for 10 s. This changes only what `status` says.

**Test.** `tests/sim/recovered_builder_test.cpp`.
