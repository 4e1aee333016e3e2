# A lock that a wrong clock ended

A model that was testing restarted a device server with its clock an hour ahead for a moment. A stranger could then move a locked motor, and after the next
restart the lock was back, so its holder never learned of that.

The stored end was compared with the clock once, at the start. Such a lock is now judged again at the device's first command. If it has still ended by
the clock, that is stored. A command that comes while the clock is wrong still passes, but the holder's next is then refused.

Test: `tests/system/test_locks_and_clocks.py`.

## Not fixed

That command, until [it carried its own time](../../device-limits.md). The stored end is a time of the server's own clock, so a clock that is ahead looks like a long downtime. These were weighed, and not built:

| Remedy | Against |
|---|---|
| Judge the end by the control nodes' clocks | On a server whose clock is always ahead, each restart would bring expired locks back. On one machine there is no other clock |
| Store the end by the boot's clock too | It needs a new stored value, and says nothing after a reboot, which is when clocks are wrong |
| Stop a lock's time while its server is down | A lock would outlast the time that its holder asked for, and refuse commands that now rightly pass |
