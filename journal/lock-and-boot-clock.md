# A lock that a wrong clock ended

A model that was testing restarted a device server with its clock an hour ahead for a moment. A stranger could then move a locked motor, and after the next
restart the lock was back, so its holder never learned of that.

The stored end was compared with the clock once, at the start. Such a lock is now judged again at the device's first command. If it has still ended by
the clock, that is stored. A command that comes while the clock is wrong still passes, but the holder's next is then refused.

Test: `tests/system/test_locks_and_clocks.py`.
