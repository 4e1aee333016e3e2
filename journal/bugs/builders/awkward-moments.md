# Stops, moves, unlocks and Ctrl-C at awkward moments

A model that had not written the code found these on real processes. `test_awkward_moments.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| A moving motor could not be stopped after its `server` was edited and the new one restarted first | Other servers were asked only if the new one answered, and it cannot start | They are also asked after a second's silence. Each stop costs one more small request |
| With the real motor record, two of three moves just after a stop were dropped | The record overwrites `VAL` as it ends the stop | The move waits for that end, and is refused if its timeout comes first |
| After an `unlock()` that found no server, a second had no name | The connection forgot it first | It keeps it for the next `unlock`. Other commands do not name it, since they would be refused for good once it had expired |
| Ctrl-C in a loop over a stream lost a train, uncounted | Python drops a call's result when it raises `KeyboardInterrupt` | The stream keeps the train until `poll` returns it |
