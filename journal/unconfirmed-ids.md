# Train IDs that nothing confirms

## The problem

An ID that is not the one due waits for the next train. If none came in time, an ID that the pause had left time for was stored as good. This was known issue 1.19.
It was listed for one or two modules. `tests/sim/single_shots_test.cpp` showed it with three as well, in 5 of 5 seeds. A front-end's first ID was never checked at all.

## What no program can tell

One module sends train 100. Three seconds later it sends train 130, with the next frame number, and then nothing.

| What happened | The right ID |
|---|---|
| The facility counted on at 10 Hz, and the detector got one trigger | 130 |
| The facility's IDs stood still, and the module gave a wrong one | 101 |

The packets and their times are the same, and the hall has no other line to the timing system. So any rule that calls the first good calls the second good.

## Options

| Option | Against |
|---|---|
| Wait for the next train, however long | A shot is then in memory only, for as long, and the last one is never settled |
| Correct the verdict later | A verdict never changes |
| Drop the train | It is nearly always right, and a single shot may be the only one of its sample |
| Believe an ID that fits the module's clock exactly | It stores the second row as good |
| Keep every such train apart | A sole module whose triggers slow from 10 Hz to 1 Hz would have no good train |
| **Keep it apart, unless a second module has it, or the train before also came after a gap that fitted the clock** | A sole module's first shot of a series is kept apart, though it is right |

Only the last was built. Some ID must count as due, or a sole module could store nothing. In a steady stream the counter says which, and in a series of shots the clock does.
A wrong ID that happens to be that one is the limit that [the promises](../docs/promises.md#front-ends-and-the-detector) state.

The wait was capped at 55% of `buffer_s` because a builder waits only so long for a module. With one module no builder is waiting, so there the next train now decides at any steady rate.

## A trap

A module that is out of step stays out until another shows that it is back. A sole module never could. So a train that is kept apart only for its ID puts no doubt on later ones.
