# A frozen node lost its lock

**Found by** a model that tested the fix which [keeps strangers out](local-users.md). 0.3.1 refused the second start.

**How it showed.** After some 4,000 commands beside a frozen node, a second start of it failed with "cannot listen", not "already running".

**Cause.** A lock's holder is found by connecting to it. A frozen process accepts nothing, so its backlog fills, and `connect` fails with `EAGAIN`. That was taken for a stranger's name, which is passed over.

**Fix.** On `EAGAIN`, the kernel's socket diagnostics give the listener's user and inode, and `/proc` the process that has it open. So `down` finds such a node too.

**Rejected.** To count every full backlog as the hall's own: a stranger can fill one with a single connection. `/proc/net/unix`: it names no user, and a name with a newline can forge a line.

**Tests.** `tests/system/test_frozen_locks.py`.

**Cost.** One walk through `/proc` for each look at such a node. A kernel without `unix_diag` behaves as before.
