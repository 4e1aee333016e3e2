# Trains that storage had, but that were not saved whole

In each case, all that held a train dies when its modules are on disk but its parity is not. No such train had been reported saved. Models found the first two ([absence.md](../../absence.md), [independent-check.md](../../independent-check.md)), and the model that fixed them found the others.

| How it showed | Cause | Fix |
|---|---|---|
| If parity could not be written within `patience_s`, the train was lost | The time ran while no node could write | It begins anew whenever too few nodes work. `status` names the run, and `recover --give-up` ends the wait |
| If one storage node came back late, the train stayed without its module, and the ledger blamed the front-end | It looked like a partial train whose parity was on that node, and was closed at once | The node is waited for, for `patience_s`. After that, the reason is that the hall was down |
| One full disk of three cost 4 trains of 6. With one full machine of three, a train was saved that would not survive a machine | The missing pieces were asked of full nodes too | They go to the nodes with room |
| On disks whose reads failed half of the time, a whole train was closed as partial | A listing that failed counted as an empty one | A survey that shows less than an earlier one decides nothing |
| A run on full disks never ended (seed 91002750) | Each new piece gave salvage 3 s more, and builders kept storing new attempts | Only the fullest attempt counts |
| `status` advised `recover --give-up` within seconds. Another model found this by reading these fixes | Each new piece erased when the salvage had begun, and how many modules had been seen | Both are kept |

Tests: `tests/sim/salvage_test.cpp`, and `test_trains_wait_for_a_late_node_that_has_one_of_their_modules`.

**What failed.** At first the time was renewed only when a survey showed the whole train. On failing disks such surveys are rare, and between them the nodes seemed to have recovered. That cost trains in 5 seeds of 100.

**Rejected.** The reason "given up" can be revised. But only an operator may make a verdict provisional (promise 6), and a dark run with such a train gives no constants.

**Cost.** If a storage node stays away after an outage that caught a train half stored, the run closes up to 45 s later.

**A backlog.** At 2 kHz a run could take 40 s to close after a crash. A storage node took 8 requests in each sweep of 500 ms and dropped the others, while every train's patience ran from its first request.
Simulated with 1,500 trains that lack parity (seed 0), the run closed after 48 s and only 1,450 were complete. On disks that take 200 ms, 781 were.
A node now queues 4,096 requests: 2.6 s, and all are complete. A queue alone would only move the limit, so a train's patience also begins anew when one that may be ahead of it gains a piece.
Trains that came over `patience_s` later do not count, or a run that keeps making them would hold a hopeless one open. At first such progress also silenced the warning that too few nodes can write, which was wrong: failing disks complete a train now and then.

**Open.** A node that is later than that still finds its trains closed. And on full disks a readable train without parity is still lost after `patience_s`: leaving it open would keep its run from being deleted to make room.
