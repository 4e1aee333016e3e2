# With only a counter, missed triggers were still stored as good

**Found by** models: known issue 1.27, and three more ways by the model that worked on it, with made-up packets that had jitter.

| A missed trigger was unseen | Cause | Fix |
|---|---|---|
| Above 175 Hz, or above 100 Hz if each frame had its own trigger | Builders and `Pace` skipped the check there | They do not. `Lags` holds any train that is late by more than jitter, so stalls are taken off at any rate |
| In two trains after the triggers sped up | The limit was the past pace, and a module that seemed to gain was excused | The limit is the time to the earlier module's next train, for which each train waits. Only a rush hides its arrivals from builders, who compare any slower gain with the other modules' |
| At 50 Hz with 0.3 ms of jitter, in 5 stories of 20 | The error of the pace added up over 40 held trains, and passed for catching up | Only a sudden gain counts as made up |
| In the train in which it was missed, if each frame had its own | Only a train's first arrival counted | Its last does too |

The third was seen with the first two fixes in place. The tests fail on the earlier code too.

**What no program can tell.** A packet that is late by most of a trigger, followed by one that is prompt, comes as one does after a missed trigger and a prompt packet. Jitter of that size is usual above 175 Hz, so such a hall with several modules is refused until `arrival_tolerance_s` is stated.

**Left (1.27).** The refusal goes by `train_rate_hz`. Frames with a trigger each, or triggers that outrun the configured rate, can be that close unrefused.
At 1 kHz, jitter of 0.9 ms mixed triggers in most stories, and cost up to 45% of the fragments. Stalls of up to 8 ms in one train of 50 mixed a few trains in 1 to 4 stories of 20, and cost up to 2%. At 400 Hz with 0.3 ms of jitter nothing mixed.
`WithNoTimestampsJitterOfNearlyATriggerHidesNoMissedOne` is the expected failure.

**Wrong guesses.** Dropping the exception for high rates passed the old test, but mixed triggers as soon as packets had jitter. One limit for gains, wide enough for jitter, lost a module that was slowly catching up.

**Cost.** With several such modules, each train is up to a period later. Of `--triggers` 1 to 60,000, 11 kept a sound module's frames apart, where about 7 were to be expected before. None mixed triggers.

**Measured in review,** by another model. In 12,600 made-up stories that were the same for both, hold-ups, pauses and changes of rate cost a sound module in 229 before the fix and 232 after it. So 2.111 is about as frequent as it was.
Frames that are under 6 ms apart have a new cost. A real hall of three modules at 10 Hz with 100 even frames, on a machine with a load of 85 for 32 cores, kept frames apart in 25 trains of 120, and in none before. With 50 frames it was 1, and with 16 none. Waiting longer for a prompt train did not help, and mixed more triggers. The fix stays, since the old code mixed every train after a missed trigger there, unseen.

**2.111 stays.** Its six seeds, and most of those 11, have a pause of the triggers within one module's hold-up. That module's packets are then just those of one that missed triggers. Only later trains of another module tell the two apart, and that module has sent its fragment by then. A fix needs builders to ask front-ends for later arrivals, which is a new message. It was not built.
Those six now pass only because the new timing gives them other stories. 21961, 22079 and 32366 show it instead.

**Tests.** `WithNoTimestampsAMissedTriggerIsSeenAtAHighRate`, `…JustAsTheTriggersSpeedUp`, `WithNoTimestampsJitterHidesNoMissedTrigger` and `Load.FastModulesWithOnlyACounter…`.
