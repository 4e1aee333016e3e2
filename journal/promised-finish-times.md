# Scheduling by promised finish times

## The problem

Front-ends guessed from elapsed time which builder was slow, in three modes. Each fix needed another rule
([overload.md](overload.md), [slow-builders.md](slow-builders.md)). With 20 builders or fewer, or a `buffer_s` of 4, slow
builders cost up to half of the trains. And a train that had left the buffers died with its builder.

## Old rules against new

The simulator, with 16 modules of pure noise and 8 storage nodes. A train enters a healthy builder in 0.63 s and the buffer lasts
2 s, unless the row says otherwise. With its parity a train needs a quarter longer to leave, so ten healthy builders have 25% to spare.
"/10" is a tenth of the link's speed. "Packed" is modelled as 0.28 s and a buffer of 4.5 s, and "cloud" as 0.8 s, 4.5 s,
17 storage nodes and a jittery latency of up to 6 ms.

Each cell gives the trains of 300 that were not complete, the slowest train, and the bytes pulled for each byte read out. The rows
at 150% load give the share of capacity that was saved during 60 s. Old is 960f035, with three seeds. New is 3c27a63, with two.
The larger grants and streamed parity came between those commits too, and they cause most of the gain in latency in the calm rows.

| Case | Scenario | Old | New |
|---|---|---|---|
| 0 | Calm 40 | 0; 1.3 s; 1.00 | 0; 0.9 s; 1.00 |
| 1 | Calm 10 | 0; 1.3 s; 1.00 | 0; 0.9 s; 1.00 |
| 2 | Calm 64/160/32 | 0; 2.1 s; 1.00 | 0; 1.2 s; 1.00 |
| 3 | Slow 10 of 40 /10 every 4th | 0; 1.9 s; 1.03 | 0; 1.0 s; 1.00 |
| 4 | Slow 10 of 40 /10 first | 0; 2.3 s; 1.03 | 0; 1.4 s; 1.01 |
| 5 | Slow 20 of 40 /4 every 2nd | 0; 16.8 s; 1.03 | 0; 1.8 s; 1.03 |
| 6 | Slow 20 of 40 /4 first | 0 to 3; 18.0 s; 1.03 | 0; 1.4 s; 1.02 |
| 7 | Slow 20 of 40 /4 mid-run | 0 to 4; 18.2 s; 1.04 | 0; 3.0 s; 1.03 |
| 8 | Slow 30 of 40 /4 | 36 to 42; 21.6 s; 0.88 | 0; 2.6 s; 1.10 |
| 9 | Slow 30 of 40 /10 mid-run | 134 to 140; 45.9 s; 0.57 | 0; 3.8 s; 1.07 |
| 10 | Slow 30 of 40 /2 | 0; 4.8 s; 1.02 | 0; 2.0 s; 1.04 |
| 11 | Slow 6 of 16 /4 | 60 to 65; 31.1 s; 0.82 | 0; 1.8 s; 1.06 |
| 12 | Slow 6 of 16 /10 mid-run | 127 to 128; 46.9 s; 0.59 | 0; 4.6 s; 1.08 |
| 13 | Slow 1 of 4 /10 (0.19 s) | 0; 1.0 s; 1.04 | 0; 0.8 s; 1.00 |
| 14 | Slow 120 of 160 /10 | 162 to 163; 48.0 s; 0.53 | 0; 2.1 s; 1.16 |
| 15 | Slow 150 of 160 /10 | 192; 48.9 s; 0.43 | 15 to 16; 10.1 s; 1.11 |
| 16 | Slow 8 of 24 /4 (1 s) | 60 to 69; 30.5 s; 0.81 | 0; 4.8 s; 1.00 |
| 17 | Slow 24 of 40 /4 (1 s) | 73 to 77; 25.2 s; 0.76 | 0; 4.5 s; 1.02 |
| 18 | Slow 20 of 40 /10 buffer 4 | 54 to 59; 78.1 s; 0.82 | 0; 2.0 s; 1.01 |
| 19 | Slow 6 of 16 /10 buffer 10 | 114 to 144; 74.0 s; 0.87 | 0; 2.2 s; 1.01 |
| 20 | Slow 3 of 8 /10 buffer 0.6 (0.3 s) | 147 to 148; 16.1 s; 0.52 | 0; 3.3 s; 1.00 |
| 21 | Slow storage 1 of 8 /10 | 0; 2.5 s; 1.03 | 0; 3.2 s; 1.12 |
| 22 | Slow storage 3 of 8 /10 | 0; 8.8 s; 1.00 | 0; 5.8 s; 1.26 |
| 23 | Slow storage 4 of 8 /4 | 0; 9.3 s; 1.00 | 0; 8.4 s; 1.74 |
| 24 | Slow front-end /4, 10 builders | 74 to 76; 4.9 s; 0.99 | 75 to 76; 3.5 s; 0.98 |
| 25 | Pause all front-ends 1.2 in 6, 16 builders | 3 to 5; 4.0 s; 1.00 | 0; 2.2 s; 1.00 |
| 26 | Pause all front-ends 1.2 in 4, 40 builders | 2 to 3; 2.3 s; 0.99 | 0; 2.1 s; 1.00 |
| 27 | Pause one front-end 1 in 4, 40 builders | 0; 1.8 s; 1.00 | 0; 2.0 s; 1.15 |
| 28 | Pause 1 of 10 builders 1.5 | 0; 2.7 s; 1.04 | 0; 1.9 s; 1.06 |
| 29 | Pause 8 of 16 builders 1.5 in 5 | 0 to 2; 6.4 s; 1.10 | 0; 3.0 s; 1.14 |
| 30 | Builder cut from storage | 0; 2.6 s; 1.01 | 0; 1.8 s; 1.01 |
| 31 | Builder cut from control | 0; 2.6 s; 1.01 | 0; 1.2 s; 1.00 |
| 32 | Builder cut from a front-end | 0; 2.2 s; 1.01 | 0; 1.6 s; 1.00 |
| 33 | Stall 4 s, death, 40 builders | 1; 7.6 s; 1.01 | 0; 7.2 s; 1.35 |
| 34 | Stall 15 s, death, 40 builders | 4 to 5; 18.6 s; 1.01 | 0; 18.1 s; 1.86 |
| 35 | Stall 4 s, death, 16 builders | 3; 7.4 s; 1.02 | 0; 9.0 s; 1.48 |
| 36 | Stall 4 s, death, 8 builders packed | 1; 6.5 s; 1.02 | 0; 7.6 s; 1.33 |
| 37 | Stall 15 s, death, 40 builders packed | 3; 17.6 s; 1.01 | 0; 17.6 s; 1.59 |
| 38 | 150% of front-ends | 97% | 95% |
| 39 | 150% of front-ends, 160 builders | 97 to 98% | 94 to 95% |
| 40 | 150% of storage | 97% | 95% |
| 41 | 150% of storage ample | 97% | 94% |
| 42 | 150% of the links of 4 builders | 96 to 97% | 95 to 96% |
| 43 | 150% of the links of 6 builders | 92 to 93% | 96% |
| 44 | 150% of the links of 8 builders | 90 to 91% | 94% |
| 45 | 150% of the links of 12 builders | 73 to 75% | 92% |
| 46 | 150% of the links of 16 builders | 58 to 64% | 92% |
| 47 | 150% of the links of 24 builders | 41 to 45% | 85% |
| 48 | Cloud calm | 0; 1.6 s; 1.00 | 0; 1.1 s; 1.00 |
| 49 | Cloud builder isolated | 0; 2.7 s; 1.01 | 0; 2.4 s; 1.01 |
| 50 | Cloud builder off | 0; 2.5 s; 1.01 | 0; 2.0 s; 1.00 |
| 51 | Cloud builder pause | 0; 2.5 s; 1.00 | 0; 2.1 s; 1.01 |
| 52 | Cloud storage isolated | 0; 3.2 s; 1.03 | 0; 2.0 s; 1.00 |
| 53 | Cloud storage off | 0; 3.2 s; 1.03 | 0; 2.8 s; 1.00 |
| 54 | Cloud storage pause | 0; 3.7 s; 1.02 | 0; 2.1 s; 1.00 |
| 55 | Cloud control isolated | 0; 1.7 s; 1.00 | 0; 1.4 s; 1.00 |
| 56 | Cloud control off | 0; 1.8 s; 1.00 | 0; 1.9 s; 1.00 |
| 57 | Cloud control pause | 0; 1.8 s; 1.00 | 0; 1.4 s; 1.00 |
| 58 | Packed calm | 0; 0.4 s; 1.00 | 0; 0.4 s; 1.00 |
| 59 | Packed builder isolated | 0; 1.1 s; 1.00 | 0; 1.1 s; 1.01 |
| 60 | Packed builder off | 0; 1.0 s; 1.01 | 0; 1.1 s; 1.01 |
| 61 | Packed builder pause | 0; 1.0 s; 1.01 | 0; 1.1 s; 1.01 |
| 62 | Packed storage isolated | 0; 1.0 s; 1.00 | 0; 0.7 s; 1.00 |
| 63 | Packed storage off | 0; 0.8 s; 1.00 | 0; 0.8 s; 1.00 |
| 64 | Packed storage pause | 0; 1.0 s; 1.00 | 0; 0.9 s; 1.00 |
| 65 | Packed control isolated | 0; 0.7 s; 1.00 | 0; 0.7 s; 1.00 |
| 66 | Packed control off | 0; 1.4 s; 1.00 | 0; 1.4 s; 1.00 |
| 67 | Packed control pause | 0; 0.7 s; 1.00 | 0; 0.7 s; 1.00 |
| 68 | Raw calm | 0; 1.3 s; 1.00 | 0; 0.9 s; 1.00 |
| 69 | Raw builder isolated | 0; 2.2 s; 1.01 | 0; 1.6 s; 1.00 |
| 70 | Raw builder off | 0; 2.2 s; 1.01 | 0; 1.6 s; 1.00 |
| 71 | Raw builder pause | 0; 2.2 s; 1.01 | 0; 1.8 s; 1.01 |
| 72 | Raw storage isolated | 0; 2.8 s; 1.02 | 0; 1.2 s; 1.01 |
| 73 | Raw storage off | 0; 2.4 s; 1.02 | 0; 1.2 s; 1.02 |
| 74 | Raw storage pause | 0; 2.7 s; 1.02 | 0; 1.3 s; 1.01 |
| 75 | Raw control isolated | 0; 1.6 s; 1.00 | 0; 1.1 s; 1.00 |
| 76 | Raw control off | 0; 1.8 s; 1.00 | 0; 1.2 s; 1.00 |
| 77 | Raw control pause | 0; 1.6 s; 1.00 | 0; 1.2 s; 1.00 |

To repeat it, see the head of [the sweep](alternatives/builders/promised_finish_times_sweep.cpp). The old rules need
[this patch](alternatives/builders/old-dispatch-rules.patch).

## With real processes

On one machine at a load of 40 to 100, in the `small` profile. One run each, unless there is a range.

| Case | Release 0.1.0 | Now |
|---|---|---|
| A builder dies with half-assembled trains at 10 Hz | 18 of 100 lost, as "overload" | None |
| One of two builders dies 4 s into a stall of storage; 15 s into it | 11 of 90; 65 of 200 | None |
| A builder with the only copies cannot reach control | No verdicts in 10 s | All saved; the slowest took 5 s, most of it in the stall |
| 150% of the front-ends' links; of storage's | | 94% to 96%; 94% to 96% |
| 150% of the builders' incoming links, of 0.6 MB/s each | 89.5% | 90.5% and 91.3% |
| 150% of the builders' *outgoing* links, of 0.9 MB/s each | | 87% to 89% before the last two steps below, and not run since. Claims and offers use some percent of so small a link, but I did not measure how much |
| A start after 10 s on one core, at 1,000 trains a second and the hall's node counts ([script](alternatives/catalog/starved_hall.py)) | | Accepted after 1.6, 2.0 and 2.2 s |

Routing small trains in bunches alone took 1,000 one-image trains a second from 5.8 CPU-s per GB (0.1.0) to between 5.0 and 5.6. The builders'
part fell from 2.6 to 1.9, and p50 rose from 0.11 to 0.28 s. Most of the rest was wake-ups in the front-ends and one write for each piece.

## Where it differs from the proposal

| Proposed | Built | Why |
|---|---|---|
| Offer in the shared order until a builder accepts | Builders send a quote with every claim, and front-ends choose from those | Walking past 150 slow builders would take most of the buffer's time |
| A builder declines if it would miss the fragment's deadline | An idle builder takes a train however slow it is | If every builder needs longer than the buffer lasts, deadlines would shed everything. A claim pins its fragment, so the real limit is room |
| Offer on when no promise meets the deadline | Only if the other builder would be twice as quick, also by what builders have lately achieved, and not while the buffer overflows | A builder cannot tell its own slowness from crowded front-ends. See below |
| A second builder takes the train | It takes a copy and stands by | Two deliveries would double the load on storage just when that is behind |
| Park when that is predicted to be sooner | Ping for silence; for slowness, compare with the other nodes and with the last train | A queue and a dead node look the same without a ping |
| A cut-off builder's train is adopted | A front-end passes on its verdict | That takes 0.3 s instead of 5, and keeps the train's results |

## What each step gained

Single seeds, while the grants were changing too, so compare only within a row.

| Change | Case | Before | After |
|---|---|---|---|
| A builder does not measure itself on a front-end that is catching up; copies are pulled last; pieces stream in the model | All front-ends pause for 1.2 s; bytes pulled | 1.60 | 1.03 |
| No builder is expected to beat what builders have achieved | 150% of the front-ends' links | 64% | 80% |
| Park by the other nodes' waits; a builder whose pieces are being pulled is not overdue | 150% of storage, with ample memory | 73% | 92% |
| Do not park a node that uses its share of the builder's link | 150% of the builders' links, five seeds | 359 to 375 of 400 | Passes 360 in all |
| Wait twice the last train's storing time before parking | 150% of storage, real processes | 77% | 95% |
| Unanswered pings make a train overdue at once | A builder is cut off from storage; slowest train | 3.0 s | 2.3 s |
| Offer a backlog at twice the beam's rate | All front-ends pause for 1.2 s, five seeds | A train lost in each | None |
| In an overload, wait `3 T` for answers, give up no pulled bytes for speed, and count offers that are still on their way | 150% of the builders' incoming links, real processes | 85% to 87% | 88% to 89.5% |
| In an overload, module 0 alone chooses the builders | The same | 88% to 89.5% | 90.5% to 91.3% |

## Wrong guesses

- **Second attempts that use measured slack cannot feed on themselves.** With the front-ends' links overloaded, every builder
  measured itself as slow and every idle one looked quick. There were eight attempts at each train, and 5% of capacity was saved.
- **All of that was races.** With races switched off it got worse. Builders that took the modules in one order, from a few
  senders at a time, moved from front-end to front-end as a convoy. That was cured in the grants.
- **Front-ends that hear the same quotes choose alike.** Not when their offers wait 0.4 s behind the data in a builder's port.
  About one saved train in six was then begun twice. The simulator's messages never wait behind data, so it did not show this.
- **One late train means that all need copies.** A few slow builders then doubled the bytes pulled.
- **Each front-end can pace its own offers.** Sixteen did, each for other trains. They now count each other's.

## Constants

The count covers the dispatcher, the buffer's policy, the builder, the attempt, the delivery and the storage view.

| | Before | After |
|---|---|---|
| Modes | 3 | None |
| Named constants | 28 | 19 |
| With bare numbers too | 39 | 32 |
| Of those, the ones that steer a takeover, a parking or shedding | 25 | 14 |

The aim was under half, and it is missed. The rest are ticks, batch sizes and the limits for `status`. The code is also longer,
since copies, the relay and the trace are new.

A count for 0.3.1 found 37 in the front-end's and the builder's scheduling, with bare numbers, so the aim is still missed. It leaves out majorities and the port's credit.

| Kind | Count | They are |
|---|---|---|
| Steer a takeover, a copy, a parking or shedding | 20 | `kWarmUp`, `kFreeTries`, `kUnusual`, `kMargin`, `kMemory`, `kLagFactor`, `kLongestLater`; the renewal and the lease; 60% of the buffer; the nine usual times and their quartile; the footprint's weight; two halves of the patience; room for two trains; two turns in the buffer; half of `keep`; the rest between claims; two senders for a measurement |
| Ticks, sizes, bounds and `status` | 17 | The rest |

## What is left

- When 150 of 160 builders are slow from the start, trains are shed in the first seconds, while the ten healthy ones are found.
- With 24 builders that each need longer than the buffer lasts, the buffer is the limit, and under 90% of the links' capacity is saved.
- A builder that fails just before its train is saved costs the whole time again, plus `takeover_s`. If a train takes 1.5 s, that is 3.3 s.
- A copy needs the buffer to last for two builders in turn, so there is none where a train needs over half of `buffer_s` to enter one.
- A storage node that is slow, but not by enough to be parked, delays every train even if another node is idle.
