# Races that settle, and insurance that is needed

## The problem

Release 0.2.0 left a train for 12 s with a stalled builder, offered another to six builders in turn, and on separate machines made 209 extra attempts
for 420 trains with no fault. All three were reproduced in the simulator, by cases 78 to 95 of [the sweep](alternatives/builders/promised_finish_times_sweep.cpp).

| Cause | Change |
|---|---|
| An attempt that lacked one module "had all it could", because another builder would wait for the same slow front-end. So a stalled connection was trusted until `patience_s` | It is judged by its progress once a later train with as many modules has overtaken it. Only the front-end whose fragment is late starts that race |
| A slow builder that lost a train before its first bytes came forgot the wait, and quoted its old speed. Trains went round the same few slow builders | The wait becomes its measurement. No builder races for a train twice, and after four the races come ever more slowly |
| Attempts were compared in pairs, with margins, which is not transitive | One ranking, and a table of each attempt's next part (`frontend/rivals.cpp`) |
| Quotes reach front-ends at different moments, so they chose different builders | Module 0 chooses, which it already did in an overload. That costs the others one round trip |
| Any train that took 1.4 times the usual to store was copied, as if it would leave the buffer after `buffer_s`. But a buffer drops nothing until it is full | The deadline is when the buffer can be full, except for a train that has waited longer than a whole second attempt takes |

## Results

In the *noisy* cases every link's speed is drawn anew about once a second, log-normally. Cases 78 to 80 come near the separate machines' median of 1.3 to 1.5 s.
They are a model: the real machines were not measured again. Ranges span three seeds.

| Case | 0.2.0: attempts for each train; trains not complete; the slowest (s) | Now |
|---|---|---|
| 78: noisy, median 1.3 s | 1.06 to 1.08; 0; 2.3 to 2.4 | 1.00; 0; 2.4 to 2.5 |
| 79: noisier, median 1.5 s | 1.19 to 1.26; 0; 3.3 to 4.1 | 1.03; 0; 3.3 to 4.0 |
| 80: noisy, with slower storage | 1.11 to 1.14; 0; 2.9 to 3.7 | 1.00 to 1.01; 0; 2.5 to 3.4 |
| 81: noisier, with storage at its limit | 1.40 to 1.61; 0; 5.9 to 10.0 | 1.04 to 1.21; 0; 4.8 to 6.3 |
| 84: one module's frames never reach a tenth of the builders | 1.07 to 1.08; 6 to 10; 91 to 136 | 1.10; 0; 3.3 to 3.4 |
| 85: the same with packed frames | 1.05 to 1.06; 24; 45 | 1.10; 0; 1.8 |
| 87: 30 of 40 builders turn slow, and front-ends have 15% to spare | 1.29 to 2.45; 0 to 9; 4.2 to 12.9 | 1.21 to 1.22; 0; 3.8 to 4.6 |

The aim of under 2% extra attempts holds where the model has room to spare. Near storage's limit the buffers do fill, and the copies are real insurance.

One case seemed to get worse. With 16 builders, which cannot take in every train twice, case 35 left 18 to 31 trains with a single copy, against 12 to 17.
With 40 builders there were none before or after. Eight seeds later gave either 15 to 16 or 26 to 27, so three are too few to compare. Undoing the later deadline,
module 0's choice of copies and the rule of four tries gave 15 to 28 on the same seeds. In the two seeds that were read, most such trains came after the stall,
while the backlog drained. 0.2.0 itself was not run again.

## What each change gains by itself

Single seeds, each against the step before.

| Change | Case | Before | After |
|---|---|---|---|
| Judging by progress | 85: trains partial; the slowest | 24; 45 s | 0; 1.7 s |
| Module 0 chooses, and the later deadline | 80: attempts for each train | 1.12 | 1.00 |
| The slow builder remembers its wait | 92: attempts for each train | 1.64 to 1.76 | 1.21 to 1.24 |
| The same | 87: trains lost | 0 to 8 | 0 |

## Insurance from spare bandwidth only

Copies and races take front-end bandwidth from first attempts. The alternative admits only one at a time while the front-ends' links are full, which it
knows by even the quickest trains entering 1.4 times as slowly as they used to ([patch](alternatives/builders/spare-insurance.patch)). Ranges span three seeds.

| Case | The front-ends' links have | Today's rule: trains not complete; attempts for each | From spare bandwidth only |
|---|---|---|---|
| 87, 92: 30 of 40 builders turn slow | 15% or 50% to spare | 0; 1.21 to 1.22 | The same |
| 90: a builder dies 15 s into a stall of storage | 15% | 3 to 12, and 19 in all; 1.5 to 1.6 | 6 to 10, and **26** in all; 1.3 |
| 95: the same | 50% | 2 to 5, and 11 in all; 2.1 | 6 to 7, and **20** in all; 1.7 |

It loses. It withholds copies just when they are needed, and saved no train elsewhere. Today's rule already stops copies once 60% of the buffer
waits to be pulled, and races once it overflows, and until then a slower first attempt costs time but no train. 0.2.0's losses in case 87 were
not the price of insurance but of the circle above, and went with it. What remains is that a hall whose front-ends have under 100% to spare cannot copy
every train in a long stall.

## Wrong guesses

- **At most four builders for a train.** With 120 of 160 slow, some trains drew four slow ones and took 8.7 s instead of 2.2.
- **Any front-end may race an attempt that waits for one module.** With one slow front-end, the others raced every train, which doubled its load:
  28 trains of 600 were complete, where 400 can be.
- **A late train needs no copy while the buffer has room.** One seed in 9,000 then held a train for 3.2 s. Its builder stored slowly but steadily, so it was
  never overdue, and the copy had been its rescue.
- **The other front-ends can each wait a fixed time for module 0.** In an overload module 0 holds trains back on purpose. 84% of capacity was saved, and 92% once
  they also waited while older trains were still being claimed.

## One bad promise is not a slow builder

With 64 modules on separate machines, 3 to 13 trains of 320 got a second attempt with no fault. Cases 96 to 101 of the sweep model that hall for 160 trains, each with one kind of trouble. One seed each.

| Case | Trouble | Before | After |
|---|---|---|---|
| 97 | Ten flows of frames a second stall for a TCP timeout | None | |
| 99 | Once a second, all frames sent to one builder within 20 ms do | None | |
| 100 | 50 times a second, a builder or front-end waits up to 150 ms for a CPU | 6 races, against promises of 2.4 to 5.4 s | None |
| 98 | Ten connections for messages a second stall, a tenth of them for two timeouts | 5 takeovers of a builder that could not hear one module | |
| 101 | All of these, less often | 1 race, 3 takeovers | 3 takeovers |

A builder that had got nothing for 75 ms took that as the time of one fragment, and multiplied it by the modules that it lacked. With 16 modules that seldom passed half of the buffer's time. With 64 it did.
Now only a gap of `T` counts so, and a builder is raced only once its promises have been late for a sixteenth of the buffer's time. That wait used to run from the claim.
It costs about 75 ms for each slow builder that a train meets: with 120 of 160 slow, the slowest train took 2.6 s instead of 2.1.

The takeovers stay. They need 0.45 s without a word from one front-end, which is how a cut looks. The model probably makes them too common, since a front-end answers each claim anew, and a real TCP then finds the loss sooner.

## A builder that turns slow late in a train

In the scale model, a builder whose link fell to a tenth kept its train for 1.8 to 2.0 s. Packed frames make the buffer last 4.5 s, and both a race and a copy waited for a share of that.
Neither asked how long a train should take. Now one time does, `HallPace::longest_attempt`: twice the usual from claim to verdict, and at least `3 T`. It replaced two others.

| The attempt | Remedy |
|---|---|
| Promises to pass that time while it takes the train in | A race |
| Has the train, has passed that time, and newer trains are being saved | A copy, which stores it at once |

In case 102, twelve builders turn slow in turn, each at a random moment of a train. The slowest train took 2.81 s before, and 1.37 and 1.63 s on two seeds now.
In the slower one a race began, was given up when the first builder's promise improved, and was followed by a copy.

The first test for "newer trains are being saved" was that any train begun `T` later had been. In a backlog of storage one often is, by chance. The room that the buffer has gained says it without new state.

With real processes, the slowest train beside one slow builder took 1.08, 1.09, 1.25, 1.28 and 1.53 s in five runs, and 1.40 s in a hall of five builders. 0.3.0 took 1.78 and 2.01 s.
With every fourth builder slow it took 0.90, 0.93, 0.95, 1.13 and 1.63 s, where 0.3.0 took 0.95 s in its one run.

Two builders at 150% of their links saved 90.4% of capacity and 172 of 200 trains, with 30 extra attempts. 0.3.0 saved 92% and 193. The machine and the hosts' queues differed too, and the cause was not found.

These and the figures on the performance page were measured just before repair got its budget and the rules for relief last changed, on a machine at a load of 100 to 220.
