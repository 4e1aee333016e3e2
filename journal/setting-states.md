# One state for each setting

## The problem

A driver's constructor gives the hardware its stored settings. Models that tested release 0.4.0 got values onto hardware in this way that nobody had asked for:

| Steps | The hardware got |
|---|---|
| A ramp to 1000 V is cut short by a crash, a later command or the server's end | 1000 V at the next start |
| A driver's command `off` sets 500 V to 0, and the server restarts | 500 V |
| 20 V is set while the control nodes have no majority, and the disk is lost | The copy's 500 V |

The server stored what was *asked for*, and took that back afterwards, by how the write had ended. It needed four members for this, and three rounds of fixes
([1](bugs/devices/unreached-values.md), [2](bugs/devices/unfinished-settings.md), [3](bugs/devices/values-that-move-on.md)). After a crash there is no afterwards.

## The design

Store only what the hardware is *known to have had*. The record is then right at every moment, and it no longer matters whether a stop, a failure, a later command or a crash ends a write.
`Setting` has four states: reached, unfinished, lost and copied. No driver starts from the last two.

| Choice | Alternative, and why not |
|---|---|
| An unfinished write is taken back only towards zero | Always taking it back was the first plan. But a ramp from 500 V to 0 that is cut short would then put 500 V back. Never taking it back makes each stopped ramp need a person at the next start |
| A step of a ramp towards zero counts only once its driver has ended the ramp | At first each step counted at once. But a supply that ramps by itself reaches 0 V while its server is down, and then got 490 V back. The simulator had missed it, as its supply moved only with its driver |
| A driver in doubt does not start | Giving it an unknown value crashes most constructors, and nothing could then be set. Giving it the class's first value is the bug again |
| All that a driver publishes of a setting is kept, but for an unfinished goal | Keeping only what commands publish misses a trip that a poll finds |
| What `close` publishes at the server's end is not kept | Drivers park their hardware there, and no setting would survive |
| A finished write keeps its goal, unless the driver shows less | Keeping what is shown gives 100 V after a ramp to 0 that left out its last step. Keeping the goal completes a ramp that gave up quietly |
| After a lost disk *all* settings are in doubt | Doubting only those in the copy misses one whose only write was lost |
| A clean end marks the copy as whole | Otherwise each planned move of a server would need confirming |

It costs a setting that is only settling when the next command comes: it is not kept, unless its driver calls `remember`. The two cannot be told apart from outside.
That zero is the safe side is an assumption. It only ever chooses between a value that the hardware has had and not starting.

## A stalled disk

A device waited for each command's record before it took the next, so a frozen disk kept a valve open. Now nothing waits for a disk that is over 0.5 s behind, and only the last value of each name waits in memory.
That opens a new way to the old fault: 0 V is applied, the disk never takes it, and the server crashes. So changes are numbered, and a number that the disk is late for goes to etcd. The next life compares the two.
Sending the values themselves was not built. The copy's rounds rely on the disk having each number first, and it still could not show that it has the *last* value.

## What no design can fix

If the disk and etcd both lack a change, nothing is left that knows of it. That is so for the last second before a power cut, for a disk that stalls while etcd is out, and for a backup that is just as far as the copy.

## Checks

`tests/device_sim/settings_test.cpp` runs `Setting` and `may_be_outdated` for 5,000 seeds of 300 steps in 0.5 s, against a supply whose true voltage is the judge. Its disk and copy are models, not the real stores.
It catches four planted bugs. `test_first_values.py` has the same stories on real processes.

# Copies of settings filled etcd

Four arrays of 64 KiB, written 1,900 times, filled control disks of 256 MB. etcd kept each version until the catalog's own log had grown by 512 KiB.
A device server cannot compact by itself, since the catalog's entries *are* old versions. So the coordinator now also compacts when etcd's store has grown by 8 MB.

etcd's write-ahead log is the other half. Its files take 64 MB each, and went only after 5,000 entries. They now go after 200.
With these two changes the store peaked at 42 MB and the case passed, but with only 16 MB free at the worst sample. Each server also had its own burst of 32 MB, so more servers would have filled it again. They now share 10 MB, and 1.1 MB a second. The store then peaked at 25 MB, with 33 MB free at the worst sample, and the writes took about 107 s instead of 78.
