# Overload with blocks

## The problem

[With blocks](after-blocks.md), real builders at twice their capacity once saved a quarter of it, and the simulator's tests did not show that.

That figure did not come again. With three builders on one core and 18 modules of 32 × 64 at 40 kHz, commit dac7f33e saved 19,000 trains a second, and 22,000 before its buffers were full. With a quarter of a core at 20 kHz it fell from about 4,200 to 3,100. The machine's load was 50 to 140, and a core's speed varied twofold between runs. But counts showed work that grows with the overload, whatever the speed.

| Waste | How it showed | Change |
|---|---|---|
| Front-ends offered their oldest blocks, which the others were just shedding | Five attempts were begun for each that was saved | In an overflow, the chooser skips forward to the middle of its line |
| Each sign of life, and each question after a stale claim, was a whole offer with the evidence of every train. A slow builder causes more of both | 4 to 9 offers for each module of a saved block | An attempt gets a block's offer once. `Claim::is_repeat` asks for an empty one |
| A quote of room drew a buffer's worth of offers, and the other front-ends offered what module 0 had passed over | 700 to 1,000 declines a second | After "no room", each quote allows one more offer than the last. The others' wait begins when a block is passed over |
| 512 pieces of blocks were on offer to a slow storage node, which then seemed silent | Pieces were parked and offered again | The window is 64, or the pieces of 512 trains |
| A readout that shed told the front-end of each train | At ten times their capacity, front-ends saved 300 trains a second | It skips a stretch in one step, and reports that |

Three smaller changes were not measured apart. A saturated builder keeps three blocks in line and not eight, it frees what it knows of a block's trains before it waits for storage, and the buffer's look-up of a new train ends at once.

## The model

The model that blocks had passed charged 40,000 basic blocks for the bytes of a module's train. A real builder spends 2.6 µs on it, or roughly 1,300 blocks. So talk cost next to nothing there. Front-ends paid for what they sent, and not for what they read out.

`tests/work/processors.h` now has costs that are rough readings of profiles, and a busy front-end's readout waits. The share of capacity that is saved complete, with one seed each:

| Processors of | 1.3 times | 2 times | 4 times |
|---|---|---|---|
| Builders, before; after | 73%; 93% | 68%; 91% | 53%; 85% |
| Storage | 94%; 95% | 86%; 98% | 51%; 93% |
| Front-ends | 77%; 95% | 76%; 94% | 44%; 94% |

For builders at twice their capacity, the first change and the shorter line gave 71%, and the limit on offers 86%. At four times they stayed at 75% until questions after stale claims became empty offers too. The skipped stretches took front-ends at twice their capacity from 78% to 94%.

**The model of 0.6.0, in which trains cost nothing, is not met.** It sizes a processor for 31 blocks a second, so ticks and the catalog's messages take much of it.

| With only messages charged, at twice the capacity | Before | After |
|---|---|---|
| Builders | 28% | 46% |
| Storage | 26% | 62% in the Release build, and 75% to 86% in others |
| Front-ends | Did not end | 24% |
| Stalls of storage | Lose trains | Lose trains |

The first two remain as tests, with floors. For the stalls I tried again to spread a builder's walks and claims over several ticks. That gained little, since the front-ends' `Assign` messages still came all at once, so it was taken out.

### What slow storage spends its time on

`SlowProtocol.OfStorageNodesStoresWhatItCan` prints 3.2 attempts for each saved train. They are not second attempts. Builders begin the whole beam and keep what storage has yet to take, so the figure is about the load divided by the share.

In the Release build no piece was stored twice while the processors were slow. The first seconds had 141 cancelled pieces, and the measured ones had none. A development build made 68 copies and no takeover, and parked pieces three times, as the limit ended.

A storage node has 160,000 basic blocks a second there, and stores 17 pieces where its capacity is 26. Beside the pieces it pays about this:

| For | Basic blocks a second |
|---|---|
| Beats and reports, as in a healthy hall | 15,000 |
| Builders' pings, and the answers | 12,000 |
| `PieceReceiver`'s check of each open transfer every 0.5 s, and look-ups in a larger map | 39,000 |

| Try | Release build | Development build |
|---|---|---|
| None | 62% | 75% |
| A window of 8 to 32 offers | 62% to 65% | |
| The check tries the next transfer before it looks one up | 73% to 75% | |
| The check walks all transfers at once | 78% | |
| The walk, and pings only after an eighth of the storing time, up to `takeover_s` | 80% to 85%, in two variants | 73% |

The walk alone is in the release, where it gives 72%. None reaches 80% in both builds, and rarer pings would notice a silent node later. The figure is noisy: print statements alone took the development build from 75% to 86%. Part of it is the end of the first burst of offers, which the model charges when they are sent. With the last try, the final seconds ran at about 80%.

Not tried: checks that point to their transfers, and so need no look-up.

## On real processes

Each is one run at -O1, beside the old version on another core.

| 18 modules of 32 × 64 | Before | After |
|---|---|---|
| Builders with 0.28 of a core, at 20 kHz | 2,770 a second | 4,270 |
| Front-ends on one core, at 24 kHz | 2,210 | 5,080 |
| Builders with 0.55 of a core at 7 kHz, and a stall of storage for 6 s | None lost | None lost |

These were taken while the newest block still went first. The builders' rate was then about what they saved before their buffers were full. Their capacity was not measured by itself.

## What failed

- **Offering the newest block first**, as 0.6.0 did with bunches. With the builders' links as the limit, 11% of the trains became partial. Builders pull the oldest first, so an older block probably interrupted a newer one, whose last module then seemed to have a slow link and was left out.
- **Skipping forward alone** gave no partial train at 500 Hz, but 25% at 2 kHz. Each builder kept leaving out one module, from before the first skip. A builder now names no laggard while most modules' blocks queue in it. One run each then gave 0.1% and none.
- **Asking for a sign of life in only one attempt.** A slow front-end's other attempts then did not hear that it had dropped their fragments, and whole trains were lost. Single trains now get their answers as they always did.
- **Counting an offer that crossed a claim as its answer.** A recount can change the fragment in between, and the builder then waited for ever.

## A whole machine that is short of CPU

The guess was that front-ends, which now encode, lose trains where 0.6.0 fell behind. I ran six modules of 512 × 1024 at 10 Hz with 12 builders, all on one core. These trains were complete:

| Frames | 0.6.0 | dac7f33e |
|---|---|---|
| 12, of 60 trains | 28, 20 | 30, 30 |
| 8, of 70 trains | 32 | 70 |

So the loss was not reproduced. Both versions lose trains at the synthetic source, which may fall behind by `buffer_s`, while the later buffers stay nearly empty. Keeping to one encoder while the source is behind, and letting raw frames use the buffer's free room, gave 27 and 55. That was not kept.

## Not settled

- With the builders' links at two thirds of the beam, 80% at 500 Hz and 84% at 2 kHz of their capacity is saved, against 78% and 85% to 89% before. The share is as low before anything is shed, so the cause lies elsewhere.
- After a stall of storage, copies are stored beside their first attempts, which about doubles the bytes. With twice the processor that the beam needs, a simulated stall of 20 s lost none in one build and 1,536 trains in another.
