# Three waits that did not end

**A source's patience began anew** whenever its program lost touch with the control nodes. One that could not reach storage, and lost touch more often than every 45 s, kept its run open for ever. Such time now only suspends the wait.

**A builder reported a long queue of verdicts as one span**, which kept the coordinator off all trains in between. While the constants were below the floor, the queue did not drain, so trains that no disk had stayed open (seed 7002038). A queue that has not moved for 5 s, although the control nodes answer, is now reported in up to 2,048 spans.

**A run did not end on full disks** (seed 5006673), and that was the simulator's fault. Its operator gave up 0.2 s before the run's end. That leaves out later trains, as the manual says, and eight of those then waited for room. The operator now gives up again, within the same time limit, but only if `status` asks and the oldest open train came after the first order.
