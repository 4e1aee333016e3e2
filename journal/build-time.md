# Build time

`scripts/demo` on a fresh Debian 12 with two cores took 8 min 50 s, most of it compiling 145 targets.
Precompiled headers looked like the cure, since parsing alone was a third to a half of a file's time.

One header with fmt, spdlog, nlohmann-json and the common standard headers took 8.6 s to make. These
are CPU-seconds with GCC 12 at `-O3`, one run each, on a busy machine:

| File | Plain | With `-include` of the precompiled header |
|---|---|---|
| `client/session.cpp` | 4.3 | 4.5 |
| `builder/builder.cpp` | 9.6 | 6.4 |
| `net/link.cpp` | 6.0 | 5.9 |
| `catalog/catalog.cpp` | 7.0 | 7.3 |
| `files/names.cpp` | 1.6 | 1.7 |
| `launch/startup.cpp` | 4.8 | 3.2 |

That is 13% in all, and only two files gained. It is not worth a second build folder for clang-tidy,
which cannot read GCC's precompiled headers, so there are none. The slowest files are the ones that
instantiate CLI11 (14 s each) and Beast (26 s).

## On two cores

On a fresh Debian 12 root, pinned to two cores of a busy machine, `scripts/demo` took 16 minutes. The
rest of `scripts/test` took 47, of which 12 were one hung test. 416 system tests passed and 2 failed.
Slow cores widened three races that 32 had hidden:

| Seen | Cause | Now |
|---|---|---|
| A test hung for ever | EXtra-data ends its forked pool with SIGTERM. A worker that had not yet run had inherited the tests' handler, and lost the signal. A loop of bare pools hung on its second turn | The signal is blocked across a fork. 150 pools end |
| The stored hall never became ready | A sole survivor's address update was dropped, because a learner joined at that moment. Its timeout restarted etcd with `--force-new-cluster` again, after the others had joined | The address is updated only if it has changed, and then nobody can join first |
| A Python client's first commands were refused | Probably nats.c reading the system's certificate authorities, once for each broker, inside the first command's 1 s deadline | That happens in `connect` |

## Overlapping CI's stages

The stages ran one after another in 20 minutes. The system tests mostly wait for the beam, so the sanitizer
builds and clang-tidy were put beside them, under `SCHED_IDLE` (in dbb305a's `.ci/run`). CI then took 21.5 to 23 minutes,
with more tests, and once failed in the system tests. The overlap was [not shown to be the cause](steady-tests.md), but
a stall of the disk does fail tests, and the gain was small. It was removed.
