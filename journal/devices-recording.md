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
