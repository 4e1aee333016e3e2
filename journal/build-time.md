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

## CI in two phases

With all stages in turn, CI had grown to 43 minutes on 32 cores. The aim is 25. These CPU-seconds were sampled on a busy machine, and scaled up:

| Work | CPU-seconds | From |
|---|---|---|
| The release build, with tests | 4,500 | Ninja's log |
| Its CTest | 1,000 | One run on two cores |
| A build with sanitizers | 4,200 | 215 files of the address build |
| The simulator under AddressSanitizer | 4 to 6 times the release build's | 20 seeds and one scripted case |
| clang-tidy | 5,700 | Every 28th file |

So the work alone is about 15 minutes of 32 cores, and the system tests wait for another 7.5. The rest was tails, in which one link, one test or `cpack` had the machine to itself, and work that was done twice.

| Change | Saves |
|---|---|
| Builds and simulated tests of all stages run first, in three lanes | The tails |
| The timed checks get 20 cores to themselves. Linting, `pip` and the fuzzers get the other 12 | About 8,000 CPU-seconds move into the waiting. Unlike the earlier overlap, no core is shared |
| The demo and the packages' tours run beside the system tests | Their waiting |
| ccache serves the wheel and `pip install` from the release build | 320 of 322 compilations, twice. At first it served none, since scikit-build names the compiler differently |
| The stage `wheel` is gone | `package` builds the same wheel |
| ThreadSanitizer skips `Simulator.*` too | Its longest test. Like the other simulated halls it has one thread, but its name had escaped the pattern |

## On two cores again

All of CTest and pytest ran once on two cores of a busy machine, with the code of 0.3.0 and etcd 3.5.37. CTest passed its 1,343 tests in 16 minutes. pytest took 65, with 839 passed, 24 skipped and 5 failed:

| Failure | Cause |
|---|---|
| Two trains lost after a pause of the timing system | [A real fault](triggers.md#what-failed) |
| "The control nodes have lost part of the catalog", with no fault injected | A real fault, found by reading. etcd had been without a leader, and so the catalog was confirmed anew. A client takes a lagging control node's snapshot from before that for a log that has gone back. It now ignores one whose last entry it has itself |
| A train called "overload" just after the whole hall had restarted | An untrue reason |
| Parity left after all ranges were freed | The test. A train that is in flight at the kill leaves unlisted pieces, which stay |
| Device values unknown | Want of CPU |

For the last, `test_epics_faults.py` keeps two cores busy by itself. Beside another hall its device servers stall for over 150 ms, and then rightly store values as unknown. On a small
machine it now waits until the other worker is idle.
