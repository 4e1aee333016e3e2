# Nothing connected over a long round trip

A model found this by reading: a call was given up after 350 ms. [Keeping one late call](../builders/full-port.md) has since mended the nodes' links. Over a tunnel with a round trip of 500 ms, `run list` and `run start` worked.

Device commands still never did, whatever their `--timeout`. nats.c has one limit, our 2 s, for TCP, the greeting, TLS and the login, which are four round trips.
A longer fixed limit would delay the return after a cut, since the kernel repeats a SYN ever more slowly. So after a call that timed out, the link times the broker's greeting and adds twice that.
`tests/system/test_far_clients.py` shows it.

At that distance a first command still needed more than its default 5 s: 2 s for the call that timed out, 1 s to time the greeting and 2 s to log in. A link's first call now gets 4 s.
Timing the greeting first would take 3 s at that distance instead of 2, and cost every near client a connection.

`status` called nodes unresponsive, since its 1 s had to cover four round trips. Each step that a node answers now renews that node's second, up to 4 s in all.
A fixed 4 s would have been spent on every paused node too. Over a round trip of more than 1 s nothing is heard in time, as behind a cut.
