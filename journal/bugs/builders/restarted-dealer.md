# A restarted dealer skipped trains

CI found this: `test_a_group_outlasts_its_dealer[killed]` failed in one of two runs.

**How it showed.** The workers got 68 of 70 trains, and counted two as skipped. Those two were triggered within 0.2 s of the restart of control-0.

**Cause.** A control node remembered verdicts only while it knew of a group. One that restarted quickly applied some before any worker had reconnected, then became the dealer, and took those trains for too old. Release 0.3.1 has the same condition.

**Fix.** It always remembers the verdicts of the last 10 s. The system test is unchanged.

**Test.** `ADealerThatRestartsSkipsNothingWhileItsWorkersReconnect` in `tests/unit/stream/dealing_test.cpp`.

**Wrong guess.** The new way in which workers give trains back was the first suspect. The workers' logs ruled it out.

**Cost.** A copy of each verdict for 10 s. Trains that a restarted node learns of from a snapshot are still skipped, and counted.

**A slip, and what it showed.** The first version also woke the coordinator for every verdict while there was no stream. That shifted the simulator's timing, and at ceeb286, built with clang and AddressSanitizer,
`Sim/RepairRoom.TheFourthOfFourDisksIsRefilled/0` failed with "range 0 of run 1 has not settled". The needless wake-up is gone, and [the fault in repair](../storage/share-handed-back-by-a-full-node.md) is fixed.
