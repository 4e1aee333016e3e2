# Trains that storage has, but that are not saved whole

Both are open. A model wrote the tests in `tests/system/test_known_disks.py`, which are expected to fail. In each, the hall dies when a train's modules are on disk but its parity is not. No such train had been reported saved.

| What happens | Cause | First seen in |
|---|---|---|
| If parity cannot be written within `patience_s`, the train is lost | The sweeper must close the run, and may not call a train saved that would not survive a node | [absence.md](absence.md) |
| If one storage node comes back late, the train stays without that node's module, and the ledger blames the front-end | With one node absent, such a train looks like a partial one whose parity was there, and is closed as that | [independent-check.md](independent-check.md) |

**Considered, and not done.** Both could get the reason "given up", which is the only one that can be revised. But a dark run with such a train gives no constants, and so a node that never returns would block them.
A fix needs a revisable verdict of its own.
