# Old values in etcd stayed without checksums

A model found it by reading the code (known issue 1.34).

**How it would show.** Damage to a value that release 0.3.1 or earlier wrote to etcd goes unnoticed, for as long as no snapshot has replaced it.

**Cause.** A snapshot was due only once the log had grown.

**Fix.** One is due as soon as such a value has been read. Damage from before that first reading cannot be found.

**Test.** `AValueWithoutAChecksumMakesASnapshotDue` in `tests/unit/etcd/log_test.cpp`.

**Cost.** One snapshot after the upgrade.
