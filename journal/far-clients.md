# Nothing connected over a long round trip

A model found this by reading: a call was given up after 350 ms. [Keeping one late call](full-port.md) has since mended the nodes' links. Over a tunnel with a round trip of 500 ms, `run list` and `run start` worked.

Device commands still never did, whatever their `--timeout`. nats.c has one limit, our 2 s, for TCP, the greeting, TLS and the login, which are four round trips.
A longer fixed limit would delay the return after a cut, since the kernel repeats a SYN ever more slowly. So after a call that timed out, the link times the broker's greeting and adds twice that.
`tests/system/test_far_clients.py` shows it.

Not fixed: at that distance a first command needs more than its default 5 s, and `status` calls nodes unresponsive after its 1 s.
