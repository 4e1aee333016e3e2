# `down NODE` missed a node that was about to be restarted

A model that had not written the code found it, with real processes.

**How it showed.** `down` exited with 0 for a node that kept crashing, and the node ran again a few seconds later.

**Cause.** `down` looked only for a process. The supervisor, which had a restart pending, was not told.

**Fix.** `down` queues SIGURG with the node's code to each supervisor, and waits up to 2 s for the same signal back. A supervisor of an earlier release ignores that signal.

**Considered.** A mark in the node's folder fails when that disk is the reason for the crashes. Waiting out the longest back-off adds 5 s to every `down` of a stopped node.

**Test.** `tests/system/test_pending_restarts.py`.

**Cost.** 2 s if a supervisor is paused or of an earlier release.
