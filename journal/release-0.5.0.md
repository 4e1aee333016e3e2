# Releasing 0.5.0

What was tried, as a user would, before the release. All ran on one machine with 32 cores and a load of 30 to 110, so the times are upper bounds.

## An upgrade from a running 0.4.0

0.4.0 (85c1d8d) was built with its own `scripts/build`. Its hall had three storage nodes that shared six disks of 300 MB, an archive on a seventh, a geometry and a recorded motor. The disks were tmpfs, so this says nothing of power cuts.
It recorded a dark run, 900 `offset` trains, a `photons` run that kept hits, and a `raw` run. It had freed 624 of the 900 trains to the archive. The hall was then upgraded by the changelog's steps alone.

| Checked | Result |
|---|---|
| SHA-256 of each fetched run's pixels, train and pulse IDs, trigger times and motor positions: 1,036 trains, 1.02 billion pixels | The same before, after, and after with one storage node down |
| The archive's HDF5 files | Not a byte changed |
| Files move to their nodes' own disks | `ranges_to_check` was 0 about 4 s after `up`. Each disk then had files of one node |
| `verify` of each run; the motor's speed; a label; the constants in use | As before |
| A new run of 100 trains | Complete, with the old dark run, and archived |
| The new program against the old hall | It says that the nodes run another release, and names both protocols |

A second trial, on the code of a03220a5, again found the runs and the archive unchanged.
Not tried here: several machines, a UDP detector, drained nodes, and going back. [An earlier check](check-of-the-redesigns.md) upgraded halls that were killed in mid-run.

## The README on a fresh clone

The clone was of 8a6af2e6. Debian's packages were installed already, so installing them was not tried. Nor was `scripts/test`.

| Step | Took |
|---|---|
| `scripts/build`, with etcd, on 6 jobs and with ccache | 8 minutes, and 33 of CPU |
| The demo's Python packages | 48 s |
| The rest of `scripts/demo` | 65 s. No train was lost |
| `trainline init` to `trainline down`, as written | 8 s. EXtra-data then gave 400 frames of 512 × 128 |

## One area's checks

The aim is three minutes. These ran in that clone, with the program built.

| Command | Took |
|---|---|
| `scripts/check builder` | 44 s, and 31 s after an edit of `builder.cpp` |
| `scripts/check archive -n 4` | 121 s, for 58 tests of real processes |

`builder` has only one unit test, since the simulator tests the roles. The manual had it as its example, and now says that a role needs `scripts/check sim` too. That was not timed.

## Found on the way

- The packages lacked the changelog, to which their README and the upgrade page link.
- The changelog did not list this release's formats, and did not say where to see `ranges_to_check`.
- The manual said that a tuning holds at once if the IDs jump far back from its train. It is cancelled.

## Stored halls

`tests/system/stored` has a hall and a device server of 0.5.0, made with etcd 3.4. A further hall has a `photons` run that kept spots, with hits, audited and dropped frames, two further sources and one whose trains are missing.
It includes the folder that 0.5.0 fetched, so that a later release is compared with this one, and not with a model that may change with the code.

## The manual

By `wc -w`, which also counts a table's bars, it had 56,041 words, and now has under 45,000. Much of what left it was moved, and not cut:
to [the finer rules](finer-rules.md), to `tests/README.md`, and to `src/drivers/files/README.md`, which has the stored format. Older figures went to [the measurements](measurements.md). The rest was mostly repetition.
