# CI failed on commits that had just passed it

CI refused five submissions in a row, each time for other tests. A model traced the last one, in which six failed at once.

## How it showed

| Test | Failure |
|---|---|
| `test_a_paused_builder_a_killed_one_and_a_killed_storage_node_cost_no_train` | Trains took 2.99 s, for a limit of 2.5 s |
| `test_a_front_end_that_stays_dead_costs_its_module_and_soon_no_second_builder` | 1,053 second copies after they should have ceased |
| `test_no_train_stalls_or_is_built_twice`, twice | Trains took up to 4.3 s, for a limit of 1.5 s |
| `test_a_fetch_that_relabels_the_only_copy_never_takes_it_away[4-die]` | `run edit` was refused after 3.09 s: "no working majority (3 of 3 can be reached)" |
| `test_150_percent_of_capacity_for_60_s[storage]` | 89.5% of capacity, for a limit of 90% |

No train was lost and no answer was wrong. The test of the archive's only copy failed in the edit that prepares it, and never at the copy.

## The cause

The last has [a cause in the product](../builders/relief-in-an-overload.md). The other five are what a hall does when all of its disks stall for 3 to 4 s, and all halls had one disk. That machine's stalls were not recorded, so this is inferred:

| Trial | Result |
|---|---|
| All 1,644 system tests, 21 at once, beside compilers, at loads of up to 290. No sync took over 0.13 s | All six passed. Two others failed, see below |
| The file system frozen for 4 s in each 9 | Both tests of fast trains failed in the same assertions as in CI. The relabelling passed, as it needs a stall to begin with an edit |
| Frozen for 3 s in each 6, with 0.4.0, by another model | Both tests of large frames failed |

The halls discard 1 to 1.7 GB/s on that disk, probably etcd's preallocated logs. Whether that stalls its host is not known.

Three tests of earlier refusals passed both in the crowd and under the freezes, and their output is gone: `test_a_pause_of_3_s_costs_what_left_the_buffer`, `test_a_hall_with_too_few_machines_says_what_it_survives` and `test_a_run_is_refused_while_storage_lacks_its_constants`. The last was a wrong test, and had been replaced. The causes of the other two are unknown.

## Two wrong tests

| Test | Fault | Now |
|---|---|---|
| `test_a_node_is_not_drained_while_the_file_in_progress_is_on_it` | Its node has a disk of 4 GB, and shares go by free room. With about 60 GB free for the others it got no module, so the test never began. A slow loop device was blamed first | The others have 12 GB between them |
| `test_a_node_that_has_recovered_takes_its_share_again` | It looked once at the folders, about 2 s after the run. Files move back to the node from 1.6 to 2.7 s, and once the look missed one | `verify` must still pass at once, and the folders are judged when the move is over |

## The fix

- Each timed stage has `TMPDIR` on an ext4 file system of its own, in memory (`scripts/in-memory`). `scripts/test` by itself still uses the disk, and so does the demo.
- The timed stages follow a `sync`, and the system tests no longer run beside the sanitizers' halls. 17 run at once in place of 21, and those that are marked `alone` follow one at a time.
- `scripts/stalls` records the machine, and CI ends with each failure's assertion, time and worst stalls.
- `test_shared_disk.py` injects the stall. It costs no train, no edit is answered wrongly, and the only copy stays whole.

A model that wrote neither checked both by reading, and found them as strict. Apart from those two, no test's limits, timing, workload or seed changed.

## Wrong guess

The failures came with loads of 136 to 161, which looked like too few processors. Twice that load failed none of them. Threads that wait for a disk count as load too.

## Cost

With cold caches CI took 47 minutes, where the refused run had taken 27. The system tests' part went from 13 to 20. That run had one failure, [a bug of the product](../processing/constants-shared-by-two-floors.md), and showed that the summary of failures was not loaded when all tests run.
CI needs root and memory for the tests' files, and no longer meets a real disk's timing.
