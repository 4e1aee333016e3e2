# Devices' values in runs

## The problem

A run must keep chosen devices' values for each train as durably as the trains, and must not invent one that nobody knew.

## Options

| Option | Result |
|---|---|
| Read the device servers' history when a run is fetched | That history is on one disk, and is trimmed |
| Builders put the values in each verdict | Forty more subscribers, a wait for devices on the path to "saved", and nothing for lost trains |
| A new kind of piece on storage | Needs its own placement, repair and audit |
| **Through the catalog into each range's ledger block** | Chosen. Replication, repair and `verify` come with the block |

None of the others was built. The chosen one has costs. Every node's mirror receives the values, so at most 250 devices are recorded.
They reach the catalog up to about 0.7 s after the trigger, so if the whole hall loses power, the last saved trains have unknown values.
A decided range waits for them, but for at most a second.

## When a value is known

"The last value that I received" is wrong when a server has just died, because the stale mark takes 1.5 s. So each batch that leaves a
stream up to date carries the server's time, and a value is known only up to that horizon. After a snapshot, a property that changed
meanwhile is unknown from the old horizon to its new value's time. One that did not change is known throughout.

The first draft kept one horizon for each server. That is wrong with several subscriptions, as one stream's horizon says nothing of
another's; each table now has its own.

Integers and booleans are written as f64, so that unknown is NaN and cannot be read as 0 by a script that ignores `known`.

## History

A row for each change would be 22,000 indexed inserts a second on the busiest server. A row is instead one second of one of 16 buckets
of devices. All values are written again every ten minutes, which bounds the search for the one in force at a given time.

## A server that is paused

The horizon was the server's time, so a server that woke from a pause vouched for the whole pause with its old values. A motor at
5 mm/s was stored as known, up to 20 mm off. Marking every value unknown for every pause is simple, but a loaded machine stalls for
150 ms now and then, and most values stand still. Any driver that polls more often than the pause lasted is overdue when the server
wakes. So the server holds its horizon back for half the pause (0.1 to 1 s), and marks the changes of that time as late. Only those
properties are unknown for the pause.

## Large values

An entry was capped at 400 KiB, and the largest values were silently dropped to fit. The cap came from etcd's default request limit,
which the hall had long since raised to 16 MiB. Every entry also repeated every value, twice a second. Now a value that stands still
is stored once in each range, nothing is dropped, and a configuration whose one train could pass 8 MiB is refused. 
That passed the test with arrays that changed a few times. Then I let eight arrays of 8,000 numbers change with every train, in ranges
of 256: verdicts took up to 7 s, and a third of the values were unknown, with no warning. Every node encodes a range's ledger block in
one go, and that block was now 100 MB.

| Option | Result |
|---|---|
| Refuse a configuration whose arrays could fill a range | Not built. A schema gives no lengths, so three arrays of ten numbers would be refused |
| Arrays as pieces on storage | Not built. It is the way to go beyond about 9 MB/s, and needs its own placement and repair |
| **Shorten the run's ranges to suit the arrays that are there at its start** | Chosen. All 300 trains had all eight arrays, and the slowest verdict took 0.41 s, at a load of 40 |

A range still has a cap, for arrays that grow during the run. Past it they are unknown, and both `status` and the run's summary say so.
