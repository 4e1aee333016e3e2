# A new builder that waited for a front-end cost whole trains

**Found by** a model, in 600 simulated restarts of a whole hall, while it looked for known issues 2.116 and 3.45.

**How it showed.** The builders or control nodes came back 1.5 s or more after the front-ends, and one front-end was later still. For 2 s, two trains in three were lost, though the builder was idle.
The ledger said that the front-end had heard of the run too late, or called it overload.

**Cause.** A front-end that is short of room gives a builder one train at a time until that has measured its speed. A brief intake counted as a measurement only when the train had all that it would get.
That took `buffer_s`, because of the silent front-end.

**Fix.** It also counts once the train waits only for front-ends that have been silent for a takeover delay.

| With one builder | Before | After |
|---|---|---|
| The control nodes are 1.5 s late: trains blamed on that, in 60 seeds | 12 to 14 | 0 to 2 |
| The builders are 1.3 or 2.6 s late: seeds with an overload, of 128 with one or two builders | Most | None |

If the absent front-end is module 0's, 7 to 9 trains are still lost in the first case, since the others wait for it to choose a builder. Their buffers are nearly full when they hear of the run, so that reason is true.

**Tests.** `TrueReasons.ANewBuilderThatWaitsForAFrontendIsNoOverload`, `TrueReasons.FrontendsThatHearOfTheRunLateLoseNoTrainsToANewBuildersWait`. It was not shown on real processes.

**Wrong guess.** I first meant to reword the reasons. The trains need not have been lost at all.
