# A full port was taken for a dead machine

**Found by** `test_a_start_is_refused_while_an_overload_drains`, which failed 1 time in 60, and by a model that tested 0.3.1 on real processes.

**How it showed.** With the storage links at an eighth of what the beam needs, `export` said "no storage node answers" again and again. At a tenth, storage nodes dropped all their links.

| Cause | Fix |
|---|---|
| A call was given up after 0.35 s, and the port's queue took 0.6 s. So a new exporter never reached a control node, and a dropped link never came back | One unanswered call is kept for 5 s, while new ones go on as before |
| Each connection was judged by its own silence | It is kept, for up to 10 s, while another connection hears from the same machine |
| A start that was refused for too few working storage nodes did not mention the overload that silenced them | It gives both |

**Tests.** `tests/unit/net/full_port_test.cpp`. The third has only the test above, which needs it seldom.

**Wrong guess.** The export's failure was put down to dropped links. It failed three times in three with none dropped.

**Rejected.** A limit that grows with the round trip would break the promise that a dead machine's link is down within 3 s.

**Still open.** If the queue takes over 2.5 s, a link whose machines have no other connection can still be dropped. In three runs of the test above, 18 links were, against 36 before. None of the 18 went to a control node.
