# A pause that a hold-up hid cost a module its trains

`simulate --triggers --seeds 573` failed once encoding had shifted the seeds' stories. It was known issue 2.111. With only a counter, one module's packets were held up for 27 ms, and the triggers paused for 10.06 periods meanwhile. That looks just like ten missed triggers, so 37 trains were stored without the module.

| Option | Why not |
|---|---|
| Make the seed an expected failure | A model that had not written the change judged that an easing of a test which is right |
| Take any large lateness in a hold-up for a pause | Missed triggers would then be mixed |
| Ask the other front-ends for their later trains | It needs a new round of messages |

Every front-end already hears the verdicts, and a counter never makes up for a slip. So the trains of such a hold-up wait in `Probation`, for up to a fifth of `buffer_s`. If a later train has all modules in step, it was a pause, and the times that were worked out for them are withdrawn. If later trains have it out of step, nothing vouches for them. With no verdict they go on as before.

The seed now passes with the same five faults. The script `WithNoTimestampsAHoldUpThatHidesAPauseCostsNothing` still fails as expected, since its hall has no catalog.

At first, any second module that agreed was enough. A model that read the code saw that two of three modules can miss the same triggers in one hold-up. They then outvote the third, and would have had their held trains joined with its own.

**Not done:** a planted bug, and a simulated hall in which triggers really are missed in such a hold-up.
