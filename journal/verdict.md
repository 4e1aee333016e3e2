# One verdict for each train

## The problem

Several builders may work on one train: a takeover starts a second attempt while the first builder
is only paused. Exactly one attempt may count, the choice must never change, and it must not rest
on a failure detector. Four other things need the same kind of agreement: run numbers, a run's last
train, which nodes keep a range of trains, and when old verdicts may leave etcd.

flesnet shows the alternative. Its manager (`app/tsmanager/TsManager.cpp`) releases the senders'
copies when a builder reports "received", and releases rather than reassigns a disconnected
builder's timeslices. There is nothing to agree on because nothing is repeated, and a crash loses
data.

## Options

| | A key for each train, swapped by its builder | A log in etcd, and a state machine over it |
|---|---|---|
| etcd clients | Every builder, storage node and command line | The three control nodes |
| Batching at 1,000 trains a second | Each builder sees 25 a second, so little to batch | One append for all builders, every 10 ms |
| Archive, placement and ownership races | One multi-key transaction each, against etcd | One `if` each, in `Catalog::execute` |
| What the simulator must model | Transactions, ranges, watches, leases | Append and read in order |
| Telling front-ends and storage | A release message, and watches | They apply the same log |
| Extra hops to a verdict | None | One, builder to control node |

The first was the starting design. Only the second was built, so this choice rests on the table and
not on a race between the two. What decided it was the third row: the list of races to get right
is mostly about two keys changing together, and in a state machine there are no two keys.

## The design

The compare-and-swap is still there: `Decide` takes effect only if its train has no verdict, and
etcd fixes the order. Appends are blind puts, so control nodes never conflict, and every command is
conditional, so any may be repeated or arrive late. Every node mirrors the catalog. A mirror can be
behind but never wrong, and "this train is closed" only ever turns true, so a node can act on it
without a linearizable read.

A woken builder cannot win an archived train, because `Run::has_verdict` is true for every train of
a range that has a placement, long after the verdicts themselves have gone to storage.

The coordinator needs no election. Control nodes report to each other, and the first healthy one
acts. Two coordinators at once cost a refused command.

Only the coordinator says "lost", and only for a train that nobody has reported in two sweeps,
after it has asked storage for a whole attempt to adopt.

## Numbers

On an idle machine with 4 small modules, trigger to verdict was 6 to 19 ms, pull, parity and fsync
included. The extra hop does not show beside the 0.63 s that a real train spends on the wire.

## Costs

- Every entry goes to every node. That is why appends are at least 10 ms apart.
- A snapshot holds about 40 bytes for each range of 256 trains, so the catalog is not quite flat:
  a 12-hour shift adds about 70 KB until its run is deleted.
- `decided_at` is stamped when the entry is appended, one etcd commit before anyone can see it.

## A late verdict and a lesser attempt

A stored train whose verdict is a lease late is built again. If front-ends are cut off by then, the second attempt has fewer modules, and its verdict can come first.
Front-ends told such an attempt that it was surplus, but a builder goes by their majority. With two of three cut off, the train was called partial under 5 of 5 seeds (`tests/sim/late_verdict_test.cpp`).

| Option | Against |
|---|---|
| Let a better verdict replace a worse one | A verdict would no longer be final |
| Hold the lesser attempt back, as when it is outbid | It keeps a train's memory, and goes ahead once the last front-end is cut off too |
| **Tell it how many modules are stored, before it gets any byte. It ends if it cannot have as many** | The train may wait to be adopted |

A builder repeats its stored claims over a new link, since a front-end that lost them with the old one would offer the train as new.
If no front-end that takes part can hear from the first builder, that one is as good as dead, and its train is not saved.

The first version never decided a train whose first builder had died. Each lesser attempt began before the last had ended, so the front-end never let go of its fragment. They now take turns.
