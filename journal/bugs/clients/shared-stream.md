# A stream that threads shared stopped for good

A model that had not written the code found this on real processes, also in 0.3.1. Four threads polled one stream, and got 1 of 100 trains. None counted as skipped.

One call took a train, and noted that the next must be asked for. Another call then timed out, and noted that it had been asked for. So nobody asked again.

The calls now wait in turn. Python's `poll` puts a train aside against Ctrl-C, and now does so for each thread, so that two cannot return the same one.

`test_shared_stream.py` shows it. With waits of full length the fault is rare, so the test's are short.
