# Who rebuilds a lost piece

## The problem

On separate machines, refilling a disk took three times as long as the beam that it had stored. The
arithmetic explained it without a profile. A node holds 2.4 of a train's 19 pieces, and pulled 16 through
its own port to rebuild them: 1.18 GB/s ÷ 6.7 is 0.18 GB/s. The other seven links were nearly idle.
Replacing a dead node was no better, as the same two heirs each pulled every train.

## Options

Measured with `bench/scale repair --shrink 32 --rate 10 --trains 64`, in GB/s scaled to 10 GbE.

| | Pieces into the busiest port, for each train | Refill | Beside a run | Replace a node |
|---|---|---|---|---|
| The asker rebuilds (commit a1f5e86) | 16 | 0.20 | 0.10 | 0.21 |
| **The holders take turns, and send the result** | 2.4 | 1.03, 1.03, 1.05 | 0.45, 0.50, 0.51 | 0.94, 1.08, 0.95 |
| A chain of partial sums | 2.4 | Not built | | |
| A locally repairable code | Fewer reads too | Not built | | |

Both built ways delayed the running trains alike, from 0.07 s to 0.26 s, but the first did so for five times as
long. A chain gains nothing over taking turns, since the receiving port is now the limit; its
sums cannot be checked against a verdict on the way, and any slow link stops it. Another code would
change stored data, and needs more parity than the links can carry with a node down.

The chosen way needs one new message. Its answer is a survey of one node, so waiting, reassurance and
the checked copy already existed. Module pieces are checked against the verdict by the helper and again by the asker.
The asker falls back on its own rebuilder, so no helper is needed for progress or for safety.

All askers pick the same helper for a train, which keeps the train's other missing modules for a
while. The heir that is ahead pays for each rebuild and the other catches up, so they stay in step.

## Giving way, and nodes that return

While a write has been waiting for 50 ms during a run, a node reads only one piece and audits only one range at a time.

A node that was out of reach and returns before a new range is sealed is put back into its placement
at once, unless it has been stalled or blocked in the last 15 s or the range has already moved twice.
A repair that is under way copies from a node that returns, instead of rebuilding.

## What the tests found

- I first passed over a helper that left an order unanswered. The fallback then lacked that node's
  pieces, and repair never ended.
- A restarted node began before all its peers had dialled it, and ordered rebuilds that could not succeed.
- An older fault: a piece was given up 3 s after its offer, even if it was only waiting its turn.
  On a slow link, `fetch` then failed on a healthy run.
- Another: one slow reader filled all of a node's 48 places for pieces, and a simulated refill took 22 s,
  not under 8. Each asker now has its own queue and a small read-ahead.

## On one machine

Every way reads 6.7 bytes for each that it restores, so one disk that reads 2.4 GB/s gives 0.36. On a
tmpfs, three refills in a row ran at 0.52, 0.84 and 1.01 GB/s. The machine was three quarters idle, and
the top of the profile was the kernel clearing fresh pages. I guessed that a smaller read-ahead would
help there. It did not: before it, the figures were 0.49, 0.75 and 1.02.

Reading one piece at a time while writes are waiting seems to lower the cost to a run on the shared disk:
beside a `fetch`, its median went from 2.8 s to 0.8 and 1.2, and its worst from 9.4 s to 6.2. The load
differed between those runs. What causes the remaining 6 s was not found.

Fetching the offsets beside the trains gave 0.66, 1.09 and 0.93 GB/s against 0.73, 0.63 and 0.84, in turn.
The spread follows the client's time in the kernel, from 3 to 8 s.

## A new run waited behind old ones

In the [independent check](independent-check.md#losing-two-disks-in-turn) of ee8d516, a run of 15 s closed 199 s after its last trigger,
while the hall was repairing older runs. Ranges that were never sealed did have passes of their own. But each receiver grants a
sender's pieces in key order, which suits the beam, and so the newest run's pieces came last.

A node's routine passes now start no train while one of its urgent passes is fetching. In the simulator, with 910 trains stored and a node
dying in a run of 140, over five seeds:

| | From the last verdict until the run closes (s) | Until all is repaired (s) |
|---|---|---|
| Before | 31 to 42 | 41 to 44 |
| Now | 6 to 17 | 45 to 53 |

So redundancy returns about a sixth later, probably because nodes fall out of step and share fewer rebuilds. On separate machines
the 199 s became 23 s, and the whole repair took 265 s instead of 248.

## A node that is back keeps its share

A node that was dead for 25 s lost its sealed ranges after 10 s. When it returned, the placement was widened to include it, but with the heirs' files. So the heirs copied 256 trains from it, and
it fetched 192 pieces of parity for the new layout. The next death found that still under way. In the soak such work never ended, and went before the sealing of newer ranges, since older trains are granted first.

Nothing is deleted until a placement has settled, so the former one is still whole. The coordinator now remembers it, and proposes it again once all its nodes work. No byte moves.
It is kept only in memory, so that the catalog's format stays. After a change of coordinator, the range is widened as before.

Under beam, routine repair also starts no train while any range waits for its first sealing. I did not measure these two changes apart. Together, and with a rule at the port that still starved repair,
one scripted soak went from 88 s to 1.7 s and another from over 100 s to 82 ([yielding.md](yielding.md#waiting-builders-do-not-show-that-a-port-is-full)).

## The roofline of repair alone

For each train a refill restores 2.4 pieces, through one port. Each of the seven helpers takes in 2.0 and sends 2.3. So all ports are about equally full, and the limit is the whole link, less headers.
When a node is replaced, an heir takes in a module of every train as well as its 2.0 pieces as a helper. The limit is then 2.4 / 3.0, or 80% less headers.
To pass that, heirs would have to help less than the others.
