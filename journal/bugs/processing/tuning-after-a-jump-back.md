# A tuning after a jump back applied to earlier trains

**Found by** a model that tested 0.5.0 (known issue 2.107). Another reproduced it with paused builders.

**Cause.** A change begins after the newest train that an open run has decided. After a jump back that was the limit that counted, so the run's undecided trains got the change, although they had come before it.

**Fix.** `tune` waits until the hall has ended such a run, and begins after its last train. The catalog then moves the change to the new IDs, as it did before.

**Not chosen.** A rule in the catalog, which would have replayed older logs differently.

**Test.** `test_a_tuning_after_a_jump_back_leaves_the_earlier_trains_alone`.
