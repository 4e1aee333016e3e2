# A drive that hung between runs went unnoticed

**Found by** a model that tested as a user. Another model fixed it.

**How it showed.** In an idle hall, one node's drive stopped answering. After a minute `status` still claimed to survive a node, nothing was rebuilt, and the next loss made a run unreadable.

**Cause.** Only writes were timed. An idle node probes its disk, but a probe that never returned counted for nothing.

**Fix.** A disk also hangs if a probe has been under way for 15 s. That is long, since the probe takes its turn among other reads.

**Test.** `test_hung_drive.py`.

**Left open.** `verify` still waits for such a node, for up to 30 minutes, since the node goes on saying that its audit is pending.
