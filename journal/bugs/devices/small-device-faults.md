# Smaller faults of Python, Bluesky, alarms and EPICS texts

Models that tested 0.3.1 found these, or named them as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An `lso` record's text was shown and recorded cut to 39 bytes | That is all that a Channel Access string holds | The gateway also looks for `NAME.FIELD$`, and moves there if that holds more | `test_epics_long_texts.py` |
| A plugin's unit or help that was not UTF-8 made its Python `Device` raise `RuntimeError` | Nothing checked a schema's texts | They are read as Latin-1, as EPICS texts are | `schema_texts_test.cpp` |
| An array never raised its device's `alarm` | Limits were compared only with single numbers | Each element is compared | `test_array_alarms.py` |
| `restore` was refused under the connection's own lock | It named no lock | It names each device's | `test_python_locks.py` |
| A mistyped `unlock` made the connection forget its lock | It forgot before it asked | Another name makes it forget only on success | The same |
| `history(trains=list)` covered two trains | It took the first two for the ends | It refuses all but two | The same |
| `follow` failed on a thread once the main one had ended | Its helper ended with the main thread | It ends with the program's last thread | `test_python_threads.py` |
| Two `Live` of one device failed a scan | Each `measure` replaced the other | They take turns, and each keeps its own result | `test_bluesky_steps.py` |
| A quick resume failed a step of `Live` or `Signal` | The repeated command interrupted the first | `Live` pardons that. `Signal` waits for the write that is underway, since an IOC refuses a second | The same |

A step with two `Live` takes as long as both together. Sharing one measurement would not serve two with different numbers of trains.
