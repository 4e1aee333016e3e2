# Python aborted beside a daemon thread, and hung after a fork

Found by models that tested 0.3.1 without having written it. The tests are in `test_python_threads.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A program whose daemon thread waited for trains or events ended with SIGABRT | A finalising Python unwinds any thread that asks for the GIL, and ours asked in a destructor | Such a thread sleeps until the process is gone |
| A forked worker hung in `open_run` | It inherited libhdf5's lock from another thread. The buffer recycler's locks had the same flaw | A fork waits for these locks |
| After a fetch, an idle pool kept its folder locked | The lock ended only when every copy of the descriptor closed | The fetch unlocks it |
| A stream repeated an earlier run's error after a dark run had been taken | Its worker stored the next train's error while nobody was asking | It keeps none between an error and the next call |

The cost is that `os.fork` waits while another thread writes a table.

## Not fixed

`test_known_readers.py` shows the streams' other faults. No fix has been tried for them. A train counts as taken when the dealer hears so, which is before the program has it.
A fix needs a further step in the protocol, in which the worker confirms or returns the train.
