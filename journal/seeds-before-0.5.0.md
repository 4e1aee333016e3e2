# What new seeds found before 0.5.0

CI plays the same few thousand seeds each time, so it finds nothing new. Before the release, seeds that nobody had tried were played, and each failure was examined.

## Finds at 53ced246

| Seeds from 100,001 | Played | Failed |
|---|---|---|
| Any story | 20,000 | 1 |
| `--outages` | 20,000 | 0 |
| `--storms` | 20,000 | 2 |
| `--machines` | 20,000 | 9 |
| `--sources` | 20,000 | 4 |

| Seed | What happened | Remedy |
|---|---|---|
| `--machines` 112389 | Three of five storage nodes were away, and a fourth drained but had to stand in. It passed pieces to the fifth and deleted its own, which would have left trains below their floor once the three returned | Only a node that the placement lets go may give up part of a damaged range. One that stands in gains nothing by it |
| `--machines` 100301, `--storms` 109270 | A control node restarted with a wrong clock. The median of its first two reports was its own, so it told a front-end a wrong time, and that one skipped trains | For its first second it knows the time only once most nodes have reported. A fixed wait would have slowed every start of a hall |
| `--machines` 112339 | A dark run's constants were stored, and then the log that placed them was lost and the run given up. A drain waited for ever for somebody to take them | Such constants count as never placed |
| `--machines` 109377, 111499, and four more with that symptom | The disks filled while a train had only some of its parity. After `patience_s` it was saved at its floor of one node, as the manual says. The checker asked for one machine | The checker was wrong. It now asks only for the floor if a disk is small and the verdict is that late |
| `--sources` 104575 and three more | One slow disk held a run open | Fixed with [the waits for a source](further-sources.md). The stories have changed since |
| 107356 | A run did not end on full disks | It passes since known issue 2.2 was narrowed, though its story may have changed |
| `--storms` 109375 | A train was rightly called lost, but for "could reach no builder", though its cut had healed 2.6 s before. The front-end had been paused since, and had only just woken | Open, as known issue 3.41 |

## A second round, at bf773e94

Seeds from 200,001 were played: 30,000 each of any story, `--outages` and `--machines`, of which 5 failed. `--triggers` was stopped short of its 30,000, with 20 failures. With the first round that is 190,000 seeds and an uncounted part, against an aim of a million.
None of these failures lost saved data, and none was fixed then. [They were examined later](what-the-redesigns-show.md#the-seeds).

| Seed | What happened | Judgement |
|---|---|---|
| `--outages` 205471; 224849 | A written-off folder "changed" | A power cut had torn a record in each, and the simulated disk drops such records when it lists them |
| `--machines` 216912 | A piece was called lost 0.8 s after four nodes got their own folders back | The note seems to have been under way. The other nodes took theirs back within a second |
| 221222 | A run stayed open | Two of four nodes had empty folders until it began, and the control nodes then crashed. By reading, the hall waits for an operator |
| `--machines` 227511 | A freed range did not settle | Two of four nodes stayed away. Not examined further |
| `--triggers` 201218 and ten more | A counting module got a spurious trigger just before the detector stopped, and one train more was partial than the checker allows | In the two that were read, only the slipped module had that number. Nothing wrong was stored as good |
| `--triggers` 203472, 224295 | A time was "late" by 33 or 35 s | That is 65,536 trains at 2 kHz and a pause, so the checker's tag in the pixels has probably wrapped |
| `--triggers` 204665 and six more | Over the simulator's limit of CPU | Not examined. Two quadratic walks after a jump of the IDs were removed later |

## Two finds on real processes

**A drain under beam never ended while sources were recorded in short files.** A storage node told only builders that it drains or is full, and a source's program is its own builder. It now tells every linked sender, and both kinds share the code that hears it.
The simulator had missed it because its runs end, and the drain with them.

**A pause looked like a leap of the clock.** A front-end doubts a wall clock that runs ahead of `Host::now`, but that one stands still in a pause. So for 1.5 s after a pause, the simulated detector gave trains that its buffer would no longer have had.
`Host::steady` counts pauses, and is used for this. The test that shows it was not among those run for the change: run the whole area's tests, however small the change.

## Trigger seeds after the fixes for torn bursts and jumps

Of `--triggers` 400,001 to 442,000, two failed, and both did before those fixes too. None stored a frame under another trigger. Neither is fixed.

| Seed | What happened | Judgement |
|---|---|---|
| 431652 | With no timestamps, a pause of 68 ms fell in a hold-up. A time was 13 ms early, and called doubtful | As 309334: arrivals do not say where in a rush the pause was |
| 436748 | A time was 47 ns early, and called measured | That is under the 100 ns in which the headers count, and the checker allows no early time at all |
