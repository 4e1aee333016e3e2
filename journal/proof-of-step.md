# Proving that a train's modules are in step

This replaces the check that [triggers](triggers.md) describes. That compared the times since 1 to 4,096 trains before, and had each front-end remember a slip that a builder found.
So it missed slips between runs and after long pauses, and was right only if findings came in time.

Now two modules are in step only if both remember a train that reached them together, and their clocks agree on the time since.

| Option | Against |
|---|---|
| Longer spans | Drift outgrows a period after 5,000 of them |
| Arrivals alone | Each hold-up or step of a clock costs trains |
| All uneven intervals | Unbounded |
| **The latest uneven intervals, and a few round IDs** | A larger offer |

The latest suffice: a slip is one, and a module that has slipped gives each later one another ID. Even stretches hide no slip, so drift over them does not count. They also give the clocks' rates, which sharpens a pause.
Only the last option was built.

## What no program can tell

Clocks and counters begin anywhere. So with even triggers, a module that is a trigger off from its start sends just the headers of one that is right. Only arrivals differ, and a delay or a wrong clock can cancel that.
The builder's tolerance is now half the triggers' spacing, with no floor of 5 ms. Front-ends whose clocks differ by more get marked frames, which is the safe mistake.

With no timestamps, a delay that stays gives the same packets at the same times as a pause. One that ends is shown by the rush after it, so a late train waits 0.25 s for that.

A test had required that a module is kept whose packets come whole periods late, with no tolerance declared. Those are the packets of a module whose IDs are off, so it now requires that only with the tolerance.

## Wrong guesses

| Guess | What showed it wrong | Now |
|---|---|---|
| The same pause before the same train is proof enough | Modules that are a part of a train apart have that too | With even frames, arrivals must show it as well |
| A slip shows after its corners are forgotten | With a wide `arrival_tolerance_s`, 4 of 5,000 seeds mixed triggers after five or six pauses. The error of interpolating the other module's clock hid the slip | Such a leg is widened to trains that both remember. A slip that was found outlasts its witness |
| Widening the leg's end is enough | The error of its start then grew, and 3 seeds failed | Both ends |
| Any trains that regain the old beat were held up | A time was 0.12 s early. Faster triggers after a pause regain it too | They must gain a quarter of a period each, and settle on the beat |
| A witness outlives a hold-up | Just after a restart, a long rush pushed it out of the history, and cost two fragments | A train that was put on the beat is a witness |
| A train is prompt if it comes in time after the last one's arrival | A single shot after a hold-up and a pause of 22 s was marked, at 2 kHz | The last one's trigger counts too, and so does drift |
| A gap in the IDs is right if the module's clock shows the time for it | The IDs can pause too. 4 of 15,000 seeds stored a wrong ID as good, and one lost a fragment | Every gap waits for the next train, and 40,000 seeds pass. A single shot is offered a period and a quarter of `buffer_s` later, so a stop counts a train that still waits |
