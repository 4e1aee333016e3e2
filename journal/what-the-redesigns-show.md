# What the redesigns show

Four changes after 0.4.0 each came with a list of what it must show. This is the evidence for each aim, as a model gathered it before 0.5.0.

A test that is named passes in CI, unless its row says that it was run apart. Those runs used builds from 1ddd455f to fa00a6c3, on one machine of 32 cores at a load of 70 to 300, so their times are rough.
Numbers such as *old 1.8* count the lines of 0.4.0's known issues. The others are [today's](../docs/known-issues.md).

## One fault at any rate

| Aim | Outcome | Figure | Evidence |
|---|---|---|---|
| The 20 cases that failed on 0.4.0 pass | Met | 19 were among the earlier cases, some of which needed `trust_frame_counter`. `settings-fill-control-disks` was run apart: etcd stayed at 25 MB, and none of 84 starts failed | [The earlier cases](check-before-0.5.0.md#the-earlier-cases) |
| Each has a test that fails without its fix | Not run | The fixes were not taken out again, nor was each case matched to a test | Among others `test_fast_trains.py`, `test_file_systems.py`, `test_true_results.py`, `test_exposure_times.py`, `test_stops_without_a_disk.py`, `test_console_truth.py` |
| At 2 kHz, each fault costs what is promised | Met for the single faults below. **Missed** for one double fault, and on a starved machine | 8,151 of 20,000 trains were lost when a builder died while a front-end was 5 s late. Known issues 2.45 and 2.56 | `test_fast_trains.py`, and [the profile](#the-fault-tests-at-2-khz) |
| At twice its capacity, a hall saves 80% of it | Met if builders or storage are the limit. **Missed** for front-ends | 89%, 91% and 69%, on one seed each. Known issue 2.38 | `SlowProcessors`, in the simulator. No real hall was measured |
| It is normal within 5 s | Met there | Every later train is complete | The same |
| Measured JUNGFRAU frames as UDP at 100 Hz, with a front-end killed and storage stalled for 3 s | Met | Three modules. Only the dead one is missing, and the rest reads back. One try | `test_measured_frames.py`, run apart |

### The fault tests at 2 kHz

CI has only the four cases of `test_fast_trains.py`. The fault tests of builders, front-ends, storage, control nodes and disks are 51 functions with 110 cases. With `--profile khz`, the first case of each function was run, and three more.

| Outcome | Cases |
|---|---|
| Passed | 49 |
| Need the `hall` profile | 2 |
| Failed, as they do not fit the profile. One asks for a tenth of one frame. One kills all front-ends after 20 trains, and expects some older than the time in flight | 2 |
| Failed: `test_a_builder_killed_with_20_half_assembled_trains_at_10_hz_costs_none`. The trains were lost as overload, at a load of 72. The cause was not examined | 1 |
| Not run | 56 |

## Triggers and their times

| Aim | Outcome | Figure | Evidence |
|---|---|---|---|
| The simulator has detectors with IDs, counters, clocks and their faults | Met | | `tests/sim/triggers.cpp` |
| 100,000 seeds | Only over several commits | 65,000 now, the last 28,000 at fa00a6c3. Earlier, 40,000 and over 24,000 | [Below](#the-seeds), [proof of step](proof-of-step.md), [earlier seeds](seeds-before-0.5.0.md) |
| No frame is good under another trigger | **Missed** | 1 of 65,000 mixed triggers. In 12, a slipped module was good in a train of its own. Both kinds have since been fixed | Below |
| Each time is right within the path's delay | **Missed** | 2 of 65,000: early by 0.48 s (known issue 1.21), and by 3.8 ms but marked doubtful | Below |
| Late packets alone cost nothing | Met | No train in 65,000 seeds | The same runs |
| The same on real processes, from 1 Hz to 2 kHz | Met for a missed trigger | At 1, 10, 200 and 2,000 Hz, by IDs and by counters. The other faults are not run over that range | `test_udp_slips.py`, `test_udp_*.py` |
| And with PSI's virtual detector | Met for recording | 4 of 4 layouts, with 9.2.0. No fault was injected, and it sends nothing that could show a slip | `test_virtual_jungfrau.py`, run apart |
| Each of 18 known issues is gone, or a declared limit | **Missed** for one | Old 2.26 is narrowed, and still listed. Old 1.2, 1.11 and 2.13 are limits, as are 1.8, 1.9 and 2.23 in part without timestamps. Old 3.19 rests on the simulator's short pauses | `test_udp_slips.py`, `test_udp_without_timestamps.py`, `test_udp_timing_changes.py`, `test_udp_clock_steps.py`, `test_udp_run_state.py`, `test_udp_faster_than_configured.py`, `right_frames_test.cpp`, `tunings_test.cpp` |
| Judges, rulings, stretches and the timekeeper are deleted | Met | | Their files are gone |
| This code is a third smaller | **Missed** | From 4,236 lines to 4,080 | 2,285 remain in the old files. 1,795 are in `beam`, `evidence`, `hall_clock`, `hold_ups`, `id_order`, `step_*`, `train_history` and `trigger_time` |
| One page lets a user predict the hall | Not run | It has about 1,000 words. No user has tried | [The guide](../docs/guide/detectors.md#train-ids-from-the-facility) |
| Earlier runs keep their times | Met | The stored halls of five releases, 5 trains each, fetch with the timestamps that their own files have. None of these had a UDP detector | A comparison run apart; `TriggerTimeOfAnOldRun` |
| The changelog names the new keys, and the runs that may mix triggers | Met | | [The changelog](../CHANGELOG.md) |

## One history

| Aim | Outcome | Figure | Evidence |
|---|---|---|---|
| The invariant is checked, and fails on 0.4.0 | Met | 6 of 1,000 seeds | [One history](one-history.md#the-problem) |
| It holds for 200,000 seeds with old, empty and late disks | **Not run** in full | It held in 68,000 of `--outages`, over four commits. Only 4,000 were at 1ddd455f. It also held in 150,000 of `--machines` and of any story, only some of which have such disks | [One history](one-history.md#how-it-was-checked), [earlier seeds](seeds-before-0.5.0.md), below |
| The same with real etcd, for every mix of disks | Met, at 830c03e0 | 162 of 162. CI runs two | `test_no_second_catalog.py` |
| The catalog and operator cases give the same trains | Met | One needs `salvage`, and gets all 60 | [The earlier cases](check-before-0.5.0.md#the-earlier-cases) |
| Each of 13 known issues is gone | **Missed** for three | 2.1 is narrowed, half of 3.13 remains, and 3.14 only has a true message. Beyond `f`, old 1.5 and 1.10 need `salvage` | `test_stale_catalog.py`, `test_confirmed_changes.py`, `test_freed_elsewhere.py`, `tests/system/membership` |
| Merging, reopening, rival logs and skipped numbers are deleted | Met, with two remainders | 1,000 numbers are still skipped after some write-offs. etcd keeps its sole survivor and rival clusters | [One history](one-history.md#the-design) |
| The page opens with the invariant, and is half as long | Met | From 2,291 words to 657 | [The catalog](../docs/architecture/catalog.md) |
| Stored halls of every release open whole | Met | Six releases, and 0.4.0 after a merge, a power cut and giving up | `test_stored_halls.py`, `test_stored_outages.py` |
| The changelog says that giving up is final | Met | | Step 2 of its upgrade |
| The cost is measured | Met | A start takes 71 ms against 77, and a verdict 8 against 8. After a pause of all control nodes, a change takes 0.59 s against 0.39 | [One history](one-history.md#what-it-costs) |

## Declared survival and repair

| Aim | Outcome | Figure | Evidence |
|---|---|---|---|
| Of 12 machines, two are lost and a third pauses, and then two more are lost | Met | No train is lost | `test_declared_survival.py`, and [3 tries by another model](check-of-the-redesigns.md#scripted-cases) |
| Likewise one rack of four | Met | No train is lost | The same, with 2 tries |
| Repair uses 70% of the spare bandwidth | Met at 50% load in one of two runs. **Missed** at 85% in one of two | 78% and 19% now; 69% and 72% earlier. Known issues 2.3 and 2.57 | [Below](#repair), [repair's speed](repair-speed.md) |
| It raises p99 by under 25% | **Missed** | By 78% at 50% load. Earlier by 30%, and by 65% at 85% | The same |
| Alone it uses 90% of a link | **Missed** | 84% and 82% for a refill | Below |
| The simulator has racks and several disks, and checks the floor | Met | | `tests/sim/domains.cpp`, `checker_disks.cpp` |
| No seed of 100,000 fails with `--machines` | **Missed** | 6 of 50,000 now. None lost a saved train, or saved one below its floor. Another 50,000 were played earlier | Below, [earlier seeds](seeds-before-0.5.0.md) |
| Nine known issues are gone | **Missed** for two | 2.2 is narrowed, and 2.3 remains | `test_declared_survival.py`, `test_owned_disks.py`, `test_losses.py`, `test_full_disks.py`, `test_exposure.py`, `test_missing_shares.py` |
| Old storage moves to owned disks safely, also through power cuts | Met for 0.4.0 | Six kills on the way, which keep unsynced writes, and 100,000 simulated seeds. One hall of 0.3.1 moves with no cut | `test_stored_disks.py`, `test_stored_exposed.py`, [owned disks](owned-disks.md) |
| The second parity's cost is measured | Met | A ninth more on the links. At the full rate, one run on 10 nodes took 2.43 CPU-seconds for each GB against 1.95, with a p99 of 1.29 s against 0.79 | [An aim and a floor](declared-survival.md#what-the-second-loss-costs), [the figures](figures-of-0.5.0.md) |

### Repair

`bench/scale repair --shrink 128 --builders 12 --rate 10 --trains 100 --load L`, once each, at a load average of 70 to 100. Speeds are scaled up, in GB/s. Every train was complete.

| The run's share | A link | Refill alone | A dead node's share, alone | Refill beside the run | p99 without and with it (s) |
|---|---|---|---|---|---|
| 50% | 1.285 | 1.076 | 0.949 | 0.503 | 0.086, 0.154 |
| 85% | 0.748 | 0.612 | 0.545 | 0.022 | 0.533, 0.546 |

The second row's p99 shows nothing: beside a `fetch`, the same hall had 0.166 s.

## The seeds

All count from 300,001. A seed took 0.16 to 0.29 s, and five processes had 75 minutes, which is why there are no more.

| Stories | With the product of 1ddd455f | Failed | With that of fa00a6c3 | Failed |
|---|---|---|---|---|
| `--triggers` | 37,000 | 13 | 28,000 | 2 |
| `--machines` | 37,000 | 5 | 13,000 | 1 |
| `--outages` | 4,000 | 0 | | |

Seeds below 300,000 are those that [the earlier round](seeds-before-0.5.0.md#a-second-round-at-bf773e94) left open.

| Seed | What happened | State |
|---|---|---|
| `--triggers` 356618 | The IDs jumped back by 5. A front-end offered the last train before that, crashed, and then offered the later trigger with the same ID. The builder had checked the first offer, and took the second's frames. The train was called complete | Fixed: the builder does without a module whose second offer has another counter or timestamp. Comparing whole headers would have been wrong, as a restarted front-end's first offer can lack its timestamp. CI plays the seed. There is no script, and the 65,000 were not played again |
| `--triggers` 364577 | A sole module's clock restarted and its IDs changed while its front-end was paused for 6 s. A time was then 0.48 s early, and called measured | **Open**, as 1.21. Not traced further |
| `--triggers` 309334 | With no timestamps, a pause of 32 ms fell in a hold-up. A time was 3.8 ms early, and called doubtful | Left |
| `--triggers` 201218; 300805 and 11 more | A counter that was one ahead had the last train before a stop to itself. It was offered before the finding came, so it was stored as good | Fixed: the builder heeds the ledger for a lone module. Asking only at the check was not enough, as later verdicts can have cleared the slip by then. None in the 28,000 since |
| `--triggers` 203472, 224295 | The checker's tag wrapped | Fixed in the checker. The second was played again, and passes |
| `--triggers` 204665 | Over the limit of CPU | It passes in 43 s, with 97,149 IDs called lost. The other six were not recorded |
| 221222 | A folder's age was counted from the present, and not from its report. So two new folders seemed to lack pieces that they had taken, and a run waited for the operator | Fixed (`storage_word_test.cpp`) |
| `--machines` 227511, 315207 | Two of four nodes were gone for good, so an order to free a range could not be confirmed. No node touches such a range, so it is not repaired either. The archive has it | **Open**, as 3.46 |
| `--machines` 216912, 300608 | A true note of a loss committed just after the folders were back | Fixed in the checker |
| `--outages` 205471 | The simulated disk dropped a torn record | Fixed in the checker |
| `--machines` 302253 | A front-end that was cut off from all nodes, with a buffer of 0.5 s, said that its builder did not answer | Such reasons have been reworked since. Not tried again |
| `--machines` 340080 | A start committed 0.6 s after its first train. A train from 0.3 s later was blamed on that, in an overloaded hall | Left |
| `--machines` 319185 | Folders lost their labels and were swapped just as a run was deleted. Its files stayed, and a drain did not end | By reading, the node rightly keeps files that it does not recognise. The story is unchanged |
| `--machines` 326848 | Two of three machines were away, so trains waited for their floor. The story counted one fault | The hall is right. The story is unchanged |
