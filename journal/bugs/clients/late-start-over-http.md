# A start over HTTP outlasted its deadline

A model that had not written the code found it, with real processes.

**How it showed.** Storage stalled as a dark run ended. `POST /api/run/start` hung, and a run began 15 s after it was asked for.

**Cause.** The deadline was checked before the client's wait for the dark run's constants, which can take a minute.

**Fix.** That wait ends with a refusal once the request's deadline has passed. The shell and Python have no such deadline, and wait as before.

**Test.** `tests/system/test_late_starts.py`.

**Cost.** A start from the console must be given again if the constants take over 5 s.
