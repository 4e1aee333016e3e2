# Overloaded disks stored most trains twice

**Found by** a model that tested 0.4.0. At 150% of what the disks could write, the hall saved 45% of it.

**Cause.** A builder took its queue to be moving only while pieces were pulled or trains saved. A slow disk writes in batches of seconds, so between them every train was overdue, and was built again. The front-ends also let a copy store a train whose first attempt was merely long.

**Fix.** A storage node says in its replies that pieces queue for its disk. An attempt that waits only for such nodes, and has no way round them, is not overdue, and its claim tells the front-ends to keep a copy standing by.

**Test.** `test_overloaded_disks_spend_their_time_on_trains_that_are_saved`.

**Alternative.** Smaller batches would show the queue moving, but cost throughput where an fsync is slow.

**Cost.** One flag each in `Ping` and `Claim`.
