# With only a counter, a lag was taken for a missed trigger, and some of those were not seen

**Found by** models (known issues 2.111 and 1.27), and by the simulator: 5 of `--triggers` 600,000 to 625,999 lost a module to a hold-up.

**How it showed.** A module that was 120 ms late for five trains at 10 Hz was left out of about seven. A missed trigger went unseen if triggers outran `train_rate_hz`, if each frame had its own, or in the trains of a hold-up.

**Cause.** The front-end waited 250 ms for a late module to catch up, and all went by the configured period.

**Fix.** `Lags` holds late trains for up to two fifths of `buffer_s` from when they were due, and takes off what was made up. Builders compare the rest. `Pace` measures the time between triggers, and both go by that.

**What no program can tell.** Until a lag ends, its packets are those of a module that has missed a trigger, so one that outlasts the wait has its frames kept apart.

**A new cost, which is open (2.111).** A module whose hold-up hides a pause of a whole number of triggers sees what it would if it had missed them, and is treated likewise. Later trains of the other modules tell those apart, but a builder does not have them. So the simulator's checker allows no such cost: `--triggers` 6143, 20387 and 38655 failed with it. `WithNoTimestampsAHoldUpThatHidesAPauseCostsNothing` is the expected failure.

**Found in review,** by another model. If each frame had its own trigger and the next train came too late to be awaited, one hold-up of a frame's time cost the module three trains. A train's last frame now shows what its first has made up (`WithNoTimestampsEvenFramesAtALowRate…`).

**Left,** and [taken up later](missed-triggers-in-jitter.md). Above 175 Hz a trigger is less than the 5 ms by which arrivals may differ, so a missed one is seen only if `arrival_tolerance_s` is set lower (`WithNoTimestampsAMissedTriggerIsSeenAtAHighRate` is the expected failure). The least lateness over many trains could show it, but on a busy machine every train would then wait. The pace needs two trains to follow a faster rate.

**Wrong guesses.** Doubting every hold-up that left some lateness cost a module in one harmless story of 1,500. A pace that counted the waits around a rush was four times too long after two hold-ups. Holding by time alone overflowed the buffer at three times the rate.

**Cost.** With several such modules, trains after a short pause are up to 0.8 s later.

**Tests.** `WithNoTimestampsAModuleThatLags…` and `WithNoTimestampsAMissedTriggerIsSeen…` in `right_frames_test.cpp`.
