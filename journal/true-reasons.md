# A reason must fit what happened

## The problem

With one front-end cut off for 4 s, part of the partial trains said that their builder had died. No builder had. `status` called healthy
builders stalled whenever storage was slow. Both had passed every test, because the checks asked only whether a train had *a* reason.

The common cause is that a node stated as fact what it had guessed from a silence, or used a default where it knew nothing.

## Checking reasons

| Where | Knows the faults by | Checks |
|---|---|---|
| The simulator (`tests/sim/causes.cpp`) | Looking at every machine, disk and link each 10 ms | Each verdict, each reason that goes into a builder's `trace`, and whether `status` calls a builder stalled |
| Real processes (`judge/reasons.py`) | A list that the rig's fault helpers keep | Each ledger of each system test, of `trainline chaos`, and of `bench/scale limp`, `fill` and `soak` |

The simulator could have taken the faults from its schedule instead. But scripts and scenarios set machines' fields directly, and a new kind of
fault would have had to remember to report itself. Looking at the machines sees them all.

Both ask whether something happened, between a little before the trigger and the verdict, of which the reason is a true account. That is a
necessary condition only: in a storm, many reasons are borne out. `overload` is the weakest. Any slow or absent node excuses it in the simulator, except for the
front-end's own broken link. On real machines it needs no fault at all, and is refused only during an outage.

## What the check found

Before any fix, 65 of the first 3,000 seeds had an untrue reason in the ledger. With `trace` and `status` too it was 219, of which 158 were
builders called stalled.

| Said | When really | Now |
|---|---|---|
| Its builder died; overload | The front-end was cut off, or all builders were away | "The front-end could reach no builder" |
| Its builder died | It had saved the train and gone idle, and the front-end had missed the verdict | A silent builder is blamed only once another claims the train |
| Its builder died | The fragment had left the buffer while a builder held it, and that builder later gave the train up | "No builder saved it in time", until its holder is really lost |
| Down or paused | The front-end heard of the run after the train had left its buffer | "The front-end heard of the run too late" |
| Down or paused | The front-end had dropped the fragment for another reason, and forgot that after `patience_s` | It remembers until the verdict, for up to 20,000 trains |
| Down or paused | No front-end was in touch with the coordinator | "The front-end did not answer" |
| Down or paused | Its clock was wrong | The text names this too. A node cannot tell a pause from a step of its clock |
| The front-end did not answer | It kept answering "later"; or the train was adopted, and this was the default | The front-end's own reason, or "no builder saved it in time" |
| Overload | Storage had been away, and was back by the time of the verdict | The coordinator remembers when storage was last out |
| Too few storage nodes | The builder was still computing, or standing by | "No builder saved it in time" |
| Another module's fault, such as a bad readout | A front-end repeated a builder's reason for giving up as its own | It takes over only reasons that are about the whole train |
| The builder is stalled | It waited for storage or control | `stalled` only if its own compute thread lags. Otherwise `waits_for` |

## Wrong guesses

- **Reasons are only words.** They also steer shedding: a builder takes `overload` to mean that the front-end is short of room. My first fix gave that reason
  for a fragment that had left the buffer while its holder lived. The script in which a builder dies with 20 half-assembled trains then completed only 87 and 95 of its 100 trains, in two of its seeds.
- **A front-end that hears no builder is cut off.** Idle builders say nothing, and so do those whose verdicts wait for control. It now needs an offer that nobody answered, or no link at all.
- **One builder that cannot hear it shows the same.** The others may merely be full. A builder that says so counts as an answer.
- **One takeover delay of silence is enough.** The front-end has then tried only one builder. It waits three, and corrects the reasons of fragments that it dropped meanwhile.
- **Remembering a dropped fragment for longer is harmless.** It also kept the mark that a builder had stored it, on which a front-end closes other attempts. If that builder
  died, the run never finished: 3 seeds in about 4,300. The mark now ends after `patience_s`, as it did when the fragment was forgotten.
- **The random seeds would show the reported case.** None of the first 3,000 did, since few runs outlast a buffer while exactly that fault is on. `test_true_reasons.py` has it, for each direction of the cut.

## Left as it is

- A train has one reason, even if its modules are missing for different ones.
- A partial train whose front-end overflowed during a storage outage says `overload`. Only lost trains get the coordinator's correction.
- With a buffer under 1 s, a front-end can try only one builder before it overflows, and may say that it reached none.

## A silence counts only after a question

13 seeds in about a million still gave an untrue cause. Each had a node draw a conclusion from something that it had not seen.

| Seeds | Said | What the node went by | Now |
|---|---|---|---|
| 27682, 120780, 555862 | Overload, from a front-end whose messages were lost | A builder had to say "unheard" first, which takes 0.3 s. A buffer of two slots overflowed 20 ms before that | Each `Claims` says how long ago the builder last heard this front-end. The front-end compares that with when it sent its offer |
| 56218, 261948, 356767, 418018 | Could reach no builder | That it had had no answer for 0.9 s, and that *one* builder was silent or could not hear it. It had asked no other, being paused or having nothing that they wanted | It takes offers that two builders have ignored, with no answer from any since. A buffer too short to try a second takes one |
| 300816 | Its builder died | One builder's silence passed 0.3 s before the other's did, while the front-end was deaf to both | A builder is blamed for silence only while others have been heard without a gap |
| 182385 | Overload | The front-ends said "no builder", as their only one did not know the run. The builder that shed the train made "overload" of it, because that word also told the front-ends to skip trains | `Abandon` has a flag for that, and repeats the front-end's reason |
| 557751 | Too few storage nodes | The coordinator noted when storage was out just after its clock had stepped back from an error of 54 min. Every overload of the next 54 min was storage's | It notes nothing until it knows the time |
| 442467 | Too few storage nodes | A node that has failed one write is avoided for 3 s, and the coordinator took that caution for an outage | The node reports apart whether it is failing now. The coordinator's own search for counter-evidence is gone |

`Reach` used to be a verdict that was renewed at each tick, copied into every fragment, and corrected afterwards in those that had gone. Now it keeps only the
front-end's unanswered offers, and a fragment's reason is worked out from them at the moment when it goes.

Sweeps of the new code, many of them with `--storms`, found more. Some were the new code's own faults:

| Said | Why | Now |
|---|---|---|
| Overload, from a deaf front-end with one builder | That builder had claimed the train, so there was nobody to make an offer to | Claims that are not renewed count as unanswered, while no builder is heard at all |
| Overload, from one with two slots | With one fragment stuck, the next stays for a single period: 0.2 s, which no threshold can beat | While an answer is overdue, a short buffer says only "no builder saved it in time" |
| Could reach no builder, after a pause | The questions from before the pause still stood | They are dropped when trains are read out late |
| Could reach no builder | An `Abandon` was all that the builder said to an offer | It counts as the answer. At first any `Abandon` did, and a mute front-end then blamed its builder. Now only a prompt one does |
| Too few storage nodes | One slow node, which a slow builder had not yet gone round | Storage is blamed only if parking could not have helped |
| The builder is stalled | One batch of frames had queued behind the parity of 12 s of trains | It takes two slow batches in a row |
| Overload, just after a restart of the whole hall (real processes, on two cores) | The front-ends that started first were catching up, and the last had not been there for the train. The shedding rule took that for an overflow, and lost the whole train | A front-end whose link is younger than the train has not overflowed. The train is saved without its module |
| No builder saved it in time, of partial trains adopted after a power cut | Their front-end had restarted and knew nothing of them, and this was the default | It "did not answer", unless it has been up ever since the trigger |

**A wrong guess:** that an overdue answer should rule out "overload" with any buffer. On a machine that is short of CPU answers are often late, and a long buffer that
overflows within a lease was nearly full anyway.

Five of the scripts in `true_reasons_test.cpp` were seen to fail on 0.3.0. The two for a woken and for a briefly deaf front-end do not hit their moment there, so `reach_test.cpp` has those
rules. The case of 442467 has no test.

In three cases the check was wrong:

- **32914.** A front-end was cut from the one control node whose log it followed, heard of the run 0.6 s late, and overflowed with the trains that it then had at once.
  The check wanted it cut from all control nodes. It now watches which one each node follows.
  The same holds for a builder, which declines trains until it knows of the run.
- **A buffer under 1 s.** Its front-end may say "no builder saved it in time" when it is cut off. It still may not say "overload", or blame a builder.
- **288074.** Two of a train's three storage nodes took 10 s for each job, and the builder gave up after `patience_s`. The check saw that two other nodes worked. It now
  also accepts that at least two, and at least half, of the nodes that were offered that train had failed.

And it was too lenient. "No builder saved it in time" was excused by any builder's cut from any one control node, and both it and "overload" by any fault of any one control
node. These now count only around a run's start, and for a builder only if it followed that node. Later on it takes a majority of the control nodes.

## The last node of a machine

Seeds 16923 and 71340 of `--machines` at cb2b4cf were listed as `trace` blaming storage wrongly. Replayed at that commit, both tell one story, and the reason was true.
Some nodes were down, the disk of another hung, and the two that worked shared a machine. A builder does not go round a slow node if the train would then survive less.
It waits for the coordinator to call that node stalled, which takes 3 s, and both seeds had drawn a `patience_s` of 2.

The check knew only the floor, which the two working nodes met. It now also accepts that the train would have survived less without the failed nodes that it was offered to.
Where the aim is the floor, that is the old rule. `Machines.StorageIsBlamedForTrainsThatWaitInVainForTheLastNodeOfOne` failed the old check on 5 of 5 seeds.

The builder could instead settle for the floor just before its patience ends. That was not built: a machine that is only overloaded would then
leave trains exposed, and with the default patience a hung one costs no train (`Machines.OneWhoseDisksHangCostsNoTrain`).

## Overload as the default

`overload` is what a front-end says when it knows no better. Two system tests failed now and then on that, on a crowded machine. Scripts with random timing then showed five cases.

| When | Why it was untrue | Now |
|---|---|---|
| The buffer was full of trains that a builder held, and then a cut began | A silent builder's trains cannot be evicted after 0.3 s, but a cut is certain only after 0.9 s. New fragments were shed in between | A buffer that overflows without being pressed, while an answer is overdue, says "no builder saved it in time" |
| The control nodes came back over `buffer_s` after the front-ends | Those then had a buffer's worth at once. If the next trigger came before a builder had taken one in, a train was shed | "The front-end heard of the run too late", while any of that backlog is in the buffer |
| The builders came back later still | Catching up drops all unanswered questions, and so hid that there was no link | Having no link needs no question |
| A front-end paused in a cut | Likewise | It stays in doubt until a builder answers |
| A front-end with few slots paused as a cut healed (`--storms` 109375). This one said "could reach no builder" | So few trains never showed as catching up | The two clocks show the pause |

| Script | Seeds with an overload before | After |
|---|---|---|
| Storage stalls, then a cut. In every second seed, also a pause | 21 of 80 | 10 of 300, each with a pause of over 0.9 s |
| The roles restart up to 6 s apart | 8 of 80 | 1 of 300 |

In the first script, 3 of 300 seeds with a pause blame the builder, as they did before. What is left is known issue 3.45.

On real processes, with the control nodes started late, 5 of 24 restarts had an untrue overload before, and none of 48 after.

The first remedy left a gap, and `test_cut_off_builder.py` still failed 2 of 12 times. Claims lapse about 0.1 s before a cut is certain, and the buffer then counts as pressed. That moment now counts as doubt too.

**A wrong guess:** that only the trains from before the word of the run are lost to it. Builders often have those under way, and a newer one is refused instead.
