# Which trigger a frame is of, and when that was

[Front-ends](../docs/architecture/front-ends.md#which-trigger-and-when) describes the design. This is why it replaced the last one.

## What failed

Up to release 0.4.0, the hall inferred both. Front-ends followed their modules' IDs, judges compared their counters and arrival times, and the catalog kept a map from IDs to times.
Runs, sweeps, stops and device values all went by that map.

Each round of testing found another stream of packets that fooled the inference, and each fix added a rule. The faults were of three kinds:

- Trains were "complete" and held two triggers, because a module had missed one, had restarted, or had begun late.
- Trains were lost or had wrong times while the map was old: after a short pause, a step of the clocks, or a change of rate while the control nodes were down.
- Good frames were thrown away on a ruling, and the ledger blamed the wire.

## Identity

The configuration says what names a frame's trigger. Nothing falls back to counters, since an unplugged timing cable looks just like a detector that has none.
The builder is the one place that has all of a train's modules, so it makes the check, and needs no control node for it.

The modules' clocks begin anywhere and drift, so their readings alone show nothing. The times *between* trains can.

| Evidence | Against |
|---|---|
| Arrival times | A hold-up or a wrong clock looks like a slip. Alone, they only refuse a start, or keep out a module that has begun anew and so has no history |
| Frame counters | A module that misses a trigger does not count it, which is the fault to be found |
| Each clock's offset, taken at the run's start and kept in the catalog | The tolerance for drift grows with the run's age: at 100 ppm it is a period of 2 kHz after 5 s |
| The sum of the intervals, each rounded to periods | Two modules round a pause of 2.5 periods differently, and then disagree for good |
| A list of each module's irregular intervals | Unbounded with an irregular trigger |
| **The times since 1, 4, 16 … 4,096 trains before** | After a slip the short spans agree again, so the front-end has to be told and remember |

An offset from the start changes no interval, and from 200 Hz on a whole train hides in the 5 ms that arrivals may differ by. At 400 Hz, 20 of 20 trains mixed triggers where 0.4.0 had mixed none.
So a module is also out if its counter, its clock's reading and its arrivals are all off by the same few trains. Any two of the three have a harmless cause:

| Agree | Harmless cause |
|---|---|
| Counter and clock | The module began a trigger later |
| Counter and arrivals | It once missed a trigger, and its front-end's clock is a millisecond off |
| Clock and arrivals | Its clock began elsewhere, and likewise |

All three can agree by chance. The frames are then kept apart, and `arrival_tolerance_s` ends that. The rule has no memory, so it sees nothing once the clocks have drifted apart. Each module is compared with the first of a camp, so a missed trigger in that one hides the offset too.
A wider window would take drift for an offset. To go further, each clock's rate would have to be measured. The simulator's periods are too long to reach this rule.

Frames that fail the check are stored, and marked. The check can be wrong, as when two modules disagree and neither is a majority, and a user can often put them right from their headers.

## Time

A train's time is measured, and is in its verdict with its quality. That had been rejected because starts, stops and sweeps need times for trains with no verdict.
They turned out to need only the newest ID that the front-ends have seen. Device values now wait for the verdict.

With no timestamps, a train's time is its arrival. At first only a train that came too soon after the last was doubtful. That missed the first train of a hold-up, which was 2 s late and called measured.
It would also miss the whole rush from 200 Hz on, where a period is within the jitter. Now a time is measured only once arrivals have kept to the beat for four times the jitter allowed.
The price is that the first trains after a real pause or a front-end's start are doubtful, though their times are right. So are all at a rate that is over a quarter off.
Waiting for the next train would tell a pause from a hold-up, but after a single shot none comes.

A train of which nothing came has an estimate, marked as one. So has an ID between runs. Runs of earlier releases keep their maps, and so their times.

The synthetic and replay sources have no trigger to measure. Their trains go through the same placement, and their times are marked as scheduled.

## Starting in two steps

The first train used to be chosen before the start was proposed, so a stalled log cost the run its first trains.

| Option | Against |
|---|---|
| Commit a run with no first train, and set that once the front-ends have answered | Ranges are counted from the first train, so every reader would have to know runs without ranges |
| **Send a barrier through the log, and choose once the front-ends have seen it** | A stall that begins between the two steps still costs trains |

The synthetic and replay sources at first kept the single step, and lost trains by it. They now take both. That showed a fault of the second: the 2.5 s spent waiting for one deaf front-end counted as the log's delay,
and put the first train off by another 2 s. Only the answers that came are timed now. The deaf one gets the run from its peers (`tests/sim/slow_start_test.cpp`).

A start was refused after 2.5 s if the control nodes were cut off from the hall, and its test had come to repeat it. A control node that has lost all other nodes within the last 6 s now waits, and takes the first step again when they are back.
A longer wait would outlast the client's 10 s, and turn a refusal into "unknown".

## A stall between the two steps

Whichever message fixes the first train can be late, so more steps only move the gap. A start that the front-ends have missed must be repaired afterwards.

| Option | Against |
|---|---|
| Move the run's first train | Ranges and the run's UID follow from it, and nodes have already acted on them |
| The coordinator replaces the run | A client may have been told its number |
| The client, while it still waits, deletes the run if it has no verdict, and starts again | Each start waits for a front-end's word, and the missed run's verdicts must be held back. A stall that outlasts the client still costs trains |

The third was built ([the patch](alternatives/catalog/undo-a-missed-start.patch)), and is not in the product. Its seven scripts passed 56 of 70 runs, at ten seeds each. A crash of all control nodes and a one-way cut cost no train under any seed.
With a cut of both ways 4 seeds failed, and with a client that had left, 8. After a stall of the log, the checker twice found untrue reasons in the undone run. None of these has been diagnosed.

## Kept from before

- A front-end's silence is counted only while it is awake. On the wall clock, its own pause looked like one of the timing system.
- One wrong ID is told from a jump by the next train, with no clock but the module's own.

## A clock that leaps ahead

After the two-step start, `test_one_front_ends_fast_clock_costs_no_whole_train` failed 3 of 5 times. Until the control nodes correct a clock, which takes over half a second, its front-end read out trains from the future.
The synthetic and replay sources now believe a leap of over a second only after 1.5 s, or with its correction. Then 9 of 10 passed beside 30 busy cores. The tenth lost one module of one train to overload.
