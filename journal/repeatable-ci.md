# CI that repeats itself

## The problem

CI took 31 minutes. It had refused one change for a timed test on a loaded machine, and another for an input that a fuzzer drew once and did not keep.

## What was measured

| | |
|---|---|
| The system tests of 0.4.0 | 1,444 tests, which add up to 12,100 s. The longest takes 85 s |
| With 14 at once, beside enough compilers at low priority to fill all 32 cores | 15.6 minutes, and none failed |
| The program, the Python module and the simulator, with GCC at `-O3` | 2,800 CPU-seconds |
| One source file with Clang and a precompiled header: parsing alone; `-O0`; `-O1` | 2.0 to 3.1 s; 2.6 to 5.4 s; 4.1 to 6.6 s, over four files |

So the system tests mostly wait, and their time falls with the number that run at once. A lower level of optimisation gains little, and was dropped.

## Changes

| Change | Why |
|---|---|
| All untimed work first, and then the timed checks on all cores, 21 halls at once in place of 11 | Lint and fuzzers used to keep 12 cores from the halls |
| ccache for every build, and a cache of clang-tidy's passes, keyed by the text of all included files | A second run pays only for what changed. It does nothing for a new machine |
| The sanitizer builds leave out what they never ran: benchmarks, planted bugs, and under ThreadSanitizer the simulator | |
| Fuzzers replay a committed corpus, and then a fixed number of inputs from seed 1, with the files in order and address randomisation off | The same commit should get the same inputs |
| Every expected failure is strict | Two of 51 passed in the run above, and nobody would have known |

The changes were not timed one by one. The fuzzers' speeds differ from 14 to 130,000 inputs a second, so one count for all would be either useless or take an hour. The slow ones get fewer.

## Sources in groups

CI had grown to 46 minutes, and to 59 on a slower machine. There, three files took these CPU-seconds:

| | Clang, parsing alone | With AddressSanitizer | clang-tidy | GCC at `-O3` |
|---|---|---|---|---|
| `storage/retention.cpp` | 3.8 | 6.4 | 8.6 | 4.6 |
| `client/runs/retune.cpp` | 5.9 | 12.9 | 13.5 | 8.3 |
| A script of the simulator | 7.6 | 18.0 | 30.1 | 16.5 |

Most of that is the same headers and templates, a thousand times over. So the sanitizers, the fuzzers and clang-tidy now take about 290 groups in place of 1,000 files. The program and its tests are still built file by file, which finds missing includes.
CMake's own batches fail, since many files have the same names in their anonymous namespaces. `cmake/group_sources.py` keeps those apart. The price is that `misc-unused-using-decls` sees only files that are linted by name.

## Caches that serve every checkout

CMake's unity files name their sources by absolute paths, so neither ccache nor the cache of clang-tidy recognised a group in another folder. The groups are now written by `cmake/Groups.cmake`, with paths from the root.

With 22 halls at once in place of 17, and half of the plain seeds under AddressSanitizer, that stage still took 1,400 s when nothing was cached. I had guessed that the seeds were its cost. Its tests added up to 20,600 s, and 13,100 of those were scripts' repeats with their second to fifth seed. Only the ordinary build now plays those repeats. The halls are 19 at once, since one test named a sound disk as slow at a load of 130.

## Wrong guesses

- A precompiled header made builds quicker while the redesigns were written, but hid two missing includes until GCC saw them.
- The first open-ended search after the redesigns found a crash within a minute: `Run::archive` erased a range whose end lay before its beginning.
