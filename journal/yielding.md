# Background work yields to the beam

## The problem

`bench/scale repair --shrink 32 --rate 10 --trains 64 --builders 40 --load 0.85` caps each storage node's link so that a run
fills 85% of it. The run's p99 to saved was 0.19 s alone, 0.24 beside `verify`, 0.38 beside `fetch` and 1.53 beside a disk's refill.

A storage node shares three things with that work. An audit was one long job on its disk. What it sent to readers queued ahead of its
grants to builders. And pieces for repair came in by the same port as the trains.

## The mechanism

While trains are coming in, background work goes in small steps, one at a time, and a step begins only when the thing that it needs is idle.
`SpareTime` knows whether the beam is on and how large a step may be.

| Shared | A step | It begins when | So that it never stops |
|---|---|---|---|
| The disk | One piece, or 8 MiB of an audit | Nothing is being written | It has waited 15 times as long as the last step took |
| The link out | What the trains bring in 5 ms, or 128 KiB | The last slice has arrived | |
| The link in | One such slice | No other bytes are due | It has waited 0.5 s |

Slices needed no new message. A builder already offers a piece that is still growing, and the storage node now does the same.
The offer of the next slice travels behind this one's bytes, so its grant proves that they have left every queue.

The first seal of a range, ledgers, and constants for builders are exempt, because a run waits for them.

An audit now lists a range, reads its pieces one by one, and then checks the bytes between them. Ranges of tiny pieces are still read by the file.

## What I did not build

- A rate limit needs a number for each site, and is wrong as soon as the beam's rate changes.
- A controller that watches the trains' latency needs to know what is normal, and acts only after trains have been late.

## Measurements

One run each, on a shared machine. The load average was about 40 for the first row and 50 for the second.

| Version | p50; p99 alone (s) | Beside `verify` | Beside `fetch` | Beside a refill |
|---|---|---|---|---|
| Disk and link out, slices of 128 KiB, with the older grants | 0.137; 0.160 | 0.145; 0.176 | 0.142; 0.183 | 0.65; 1.01 |
| The same, with grants that put builders first | 0.138; 1.09 | 0.139; 0.52 | 0.136; 0.40 | 0.20; 0.60 |

No train was lost. The second row's p99 is the machine's noise, as its first column shows, but its p50 still rose by half beside a refill.
Being first in line does not keep repair out, since a slice also goes whenever a turn is free. That led to the rule for the link in.

That rule has a unit test, but no useful measurement yet. With it, at a load average of 115, the run's p50 and p99 were 2.1 and 5.5 s with no
job, and 0.27 and 0.72 s beside a refill, which made 2% of a link. No train was lost.

A fixed 128 KiB would give a reader only 6 MB/s over a round trip of 20 ms, so the slice now grows with the beam's rate.

Alone, a refill used 83% to 87% of a link, and moving a dead node's share 65% to 77%. Beside a run at 85%, the refill made only 3% to 7% of a
link, since it reads 6.7 bytes for each that it restores, through ports that have 15% to spare.

## The first seal has to yield too

Exempting the first seal was wrong. After a node's death it rebuilds up to a whole range, and reads 16 pieces for each that it restores. In the simulator's
hall of 18 nodes, with links 70% full, that went like this: 16 senders of repair had a turn beside one builder, so the builder got a seventeenth of the
link. The node's pieces waited 0.3 to 0.7 s. Its speed counted only builders' bytes, so it read 55% to 65%, and it was relieved. That moved more pieces, and
in 15 s nine healthy nodes had been relieved.

The rule for the link in could not simply be extended. "No other bytes are due" is almost never true with bright frames, whose pieces trickle in all the time,
so every slice waited its 0.5 s. It is now a rule of `GrantScheduler`, for all repair, and the receiver's queue of slices has gone:

| Rule | Result |
|---|---|
| Nothing for repair while any builder wants more than it may owe | One slow builder kept repair off an idle link: 0.95 s in place of 0.48 in `RepairTest` |
| All repair shares one sender's credit, and gets nothing while two builders want more | Kept. No healthy node is relieved in that scenario |
| One grant every 0.25 s whatever the beam does | Repair then ended before the beam in `RepairTest`. It is 0.5 s, which serves 16 senders within their patience of 10 s |

The first seal's pieces now also leave in slices. By itself that had no effect that I could measure.

## The run that went from 0.145 to 1.18 s

That row killed a node, emptied it and refilled it, all in one run. I took the three apart, on the same hall with 64 stored trains. One run each, on a busy machine:

| In the run | p50; p99 (s) |
|---|---|
| Nothing | 0.153; 0.249 |
| A node is killed and stays dead, within the 10 s before repair begins | 0.45; 0.70 |
| It is killed and restarted at once, with its disk | 0.48; 0.83 |
| It is killed, emptied and restarted | 0.51; 0.82 |
| A refill that began before the run | 0.21; 0.30 |

So most of it was not repair. A link that 2.4 pieces fill to 85% carries 2.8. With one node out, two others get three whole modules, which is 107%, and the time to saved
climbs by about 0.05 s each second. The modules stayed there after the node had returned. That is the table's matter ([limping-storage.md](limping-storage.md)).
The benchmark now has a row for each.

## Waiting builders do not show that a port is full

In the hour's soak, sealing took up to 120 s after a node's death. We had blamed the 16 pieces that a rebuild reads. A log of each pass showed otherwise: one node took 100 s to get **two** pieces,
through a link with a tenth to spare. Bright frames fill a builder's own link, so it feeds each storage port slowly, and two builders nearly always want more.
Repair then had its one grant every 0.5 s. And that grant was no larger than a slice, which is 18 KB when a sender serves seven askers. That makes 36 KB/s, on a link of 11 MB/s.

With ordinary frames the same rule was too generous. One builder at a time fills the port, and repair took half of it until a second was waiting.

I timed two things. One is the run beside a refill, as above. The other is a bright hall as in the soak, in which storage-2 is dead from 48 to 76 s, storage-5 from 80 to 105 s, and storage-1 then keeps restarting.
It gives the time from the last trigger, at 75 s, until the run has finished. From the second row on, [ranges return to their node](rebuilding.md#a-node-that-is-back-keeps-its-share).

| Rule for the link in | p99 beside a refill (s), against 0.12 to 0.15 | Finished after (s) |
|---|---|---|
| Nothing while two builders wait, but one grant in 0.5 s | 0.30, against 0.25 | Over 100 |
| One grant at a time, then a rest of 8 times its length for each waiting builder | 0.16, 0.17 | 82 |
| A budget in bytes: a small share, or what the beam leaves of 95% of the port's peak | 0.97, 1.28 | 3.3 |
| The same, with the lower of the peak and the recent speed | 0.32, 0.31 | 2.2 |
| The same, of 85% (kept) | 0.39, 0.23 | 3.8 |

The last row's first two figures come from a machine with a load average of 300. So the aim of a rise under 25% is missed, and only the second row met it. I kept the budget because a run must finish.
Before this work, at 24 stored trains, p99 was 0.145 s alone, 0.160 beside `verify` and 0.170 beside `fetch`, and moving a dead node's share used 72% of a link. With 64 trains that was 70% and 74%.

The second row failed because a small grant waits as long for its turn as a large one. Several must be on their way, so the limit has to count bytes. It also left the port idle beside one slow builder.
The third failed, I believe, because a new process's peak begins with its first sample, which a burst inflates.

Two other forms failed in the unit tests. Half of the idle time is too little beside one slow builder. And "the port's speed less the beam's bytes" feeds itself: what repair takes from the beam looks like room.

**What remains.** The port's speed is known only from what has come through it. Beside slow builders that is little more than the beam, so repair gets about its least share. With a node that stays dead, at a load of 85%,
the hall rebuilt 0.4 trains a second while five links were a fifth idle. The links would allow about 3. A rebuild took 2 to 48 s, by helper, and an asker that has two trains under way soon waits for the slowest.
Choosing helpers by their speed is the next step. All askers must still agree, or each train is rebuilt twice.

More trains under way do not cure it. A model tried that in the simulator, with 16 modules on 8 nodes, and counted the pieces restored in 19 s of beam, of 608:

| Trains under way in a pass | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Refill, links 48% full | 65 | 84 | 120 | 154 |
| Refill, 71% | 39 | 41 | 46 | 48 |
| A dead node's share, 71% before its death | 47 | 60 | 61 | 47 |

Beside a run at 85%, a refill can take minutes. The benchmark used to record until it ended, and two such runs side by side used up the machine's memory. Each row now lasts about 10 s.

Another model tried four trains in place of one on real processes, with four nodes whose links were 71% full, at a load average of about 50. In 27 s a refill got back 3.4 to 6.7 s of its share with one, and 5.1 to 9.8 s with four (four runs each). The link had 11 s to spare.
But the slowest train took 0.28 to 0.38 s with one, and 0.30 to 0.82 s with four, so it was not kept. Repair seemed to pause for 10 s at a time, which was a wrong lead: `repaired_bytes` rises only when a pass ends. `tests/system/test_known_storage.py` has the expected failure.

## The shares, after 0.4.0

| Shared | While trains are coming in |
|---|---|
| The disk | One short read at a time, in gaps between writes. With no gaps, a sixteenth of the time |
| The link out | Grants to builders must not queue, so data goes in slices: what the trains bring in 5 ms, or 128 KiB |
| The link in | Repair gets the gaps between trains, and most of what slow builders leave. With neither, it gets a twelfth of the link, and down to a fiftieth as builders queue up |
| Memory | Readers share 48 pieces of read-ahead. One that has none gets one more, so paused readers hold up nobody |
| Room | See [full disks](../docs/operations/full-disks.md#what-recording-leaves-free) |

## Rebuilds that nobody needs any more

`NodesThatDieInTurnLeaveNoSealingBehind` began to fail on 4 of 13 seeds after changes that touch no repair. While a node is dead, a range is placed without it, and the others begin to rebuild its pieces.
When it returns, the range is placed anew, but the rebuilds that had been ordered went on. A node whose link the run fills has only a trickle for repair. It spent that on 16 pieces for each such train, while the four pieces that the seal awaited took 35 s.

| Change | Of the test's five seeds |
|---|---|
| None | 2 pass |
| A rebuild is dropped once its range's placement changes, and its asker does not then do it alone. The version is noted at the next tick | 4 pass: a job that came just before the change was given the new version |
| The version is noted when the job comes | 5 pass, and 8 further seeds |

Not tried: sending the version in the order, which would also catch an order that arrives just after the change.
