# A device server that died without a word as it started

**Seen.** Once, in CI: a Python server that had lost its disk ended before it was ready, with no message, while one control node was down. Sixty more tries under load all passed.

**Cause, by reading.** A start reconciles the settings with their copies, and then looks for devices that other servers have had. Each step has a `Registry` of its own, which begins with the first control node. If that node is down, the second step fails once, and both are repeated.
By then the first step has noted which depots it has not heard from. Its repeat syncs that note, which wakes the thread that sends copies, and at the same moment writes to the registry itself. Both threads then ran one `io_context` and one connection. The header said "for `reconcile()`, and then for the thread", which a repeat makes untrue.

**Fix.** Calls of a `Registry` take turns, so no owner has to keep such a rule. Without that, a test with several threads on one registry died of SIGSEGV, with no message, six times in six. The process in CI left no trace, so that it died of the same is an inference. The tests' Python programs now run with `faulthandler`.

**A wrong guess.** Process IDs wrap every 30 s in a full run of the tests, so another test might have killed a stranger. No test or command was found that keeps an ID for long enough.
