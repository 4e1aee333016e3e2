# A check of the steadied tests

Many tests were changed before 0.5.0 because they failed now and then. A model that wrote none of the code read each such change after 1ddd455f up to 1ccc41a0, and the earlier ed3d63e9.
The rule was that a fault test's limits, timing, workload and seed stay, and that a wrong test may only be replaced by one as strict.

A verdict comes from reading unless it names a trial. Trials ran on 32 cores at a load of 70 to 180.

## Objections

| Commit | Objection | Outcome |
|---|---|---|
| 96e1deee | Entries of 5 MB no longer went through `append`. Device values make entries of that size, so the failure showed a limit of the product | b1cf3be2 appends them again, except under a sanitizer. The limit is a known issue |
| 0e117270 | The slow disk now serves requests in turns, which is a milder fault. The old test was wrong to demand `slow` where the manual allows `hung`, but no test has a slow disk that serves in order any more | The change was undone, so a stall of 0.6 s can fail the test again. In one trial the old disk lost no train, but went back and forth between `hung` and `ok`. That is a known issue. Its author found no steady test |
| d204c2c0 | `run wait` no longer ends while the hall waits for an operator, and the manual said 60 s | The manual and the changelog now say so |

## Accepted, with a change of workload or coverage

In each, the old test demanded what is not promised.

| Commit | Change | What is no longer tested | Trial |
|---|---|---|---|
| ab71fe0d | Builders may send 1.5 times as much. Before, their links carried 91% of the beam with its parity | A wrong clock in an overloaded hall. It now also forbids partial trains, which is more than the manual promises | 8 of 8 passed |
| c105e95a | Settings go on being written until etcd's store shrinks | The store's size at rest, which its author saw reach 23 MB | 8 of 8 |
| 991bfe61, 926f03fe | Four of five disks are emptied, not two | The console at the smallest loss beyond parity | 8 of 8 |
| e20d7390 | etcd's leader is moved before each kill | Here, the death of a leader. Other tests have it | 8 of 8 |
| 445ff1bf | `repair_after_s` is 600 | The default | With the default and a wait of 14 s, no train was lost, `verify` passed, and the next run used the new disk |
| 36cefc32 | A new node that was found slow gets another 60 s to take a share | That such a node has one within 100 trains. A node that never does still fails. c0f60027 mends one cause of that | |
| e00b1413 | The power fails only once the survivor has noted its voters | A cut in the half second before | |
| 9c79840a | A train's modules are sent side by side | Gaps that the sender made by accident | |
| 3f90b0c2 | The disks are in memory, and the one that fails is the larger of two | A busy disk beneath them | |

## As strict, or stricter

| Commit | Why | Trial |
|---|---|---|
| ed3d63e9 | An expected failure above 60% became a demand for 80% | 91%, with GCC |
| c4e7083c | An expected failure must pass six times in a row to count as fixed | All six rounds run. They gave 30% to 79%, where 75% is wanted |
| 0ec4cbea | It waits until a saved train needs the node | In both cases the probe found the node's own module |
| 5b04dc65 | The second dark run is dark, and must now be the one in use | |
| efe2599d, 06d53222, 0f581b3f, 3fa49480 | The fault now always strikes where it was meant to | |
| 06a9ea46, 270fc2b0, dd582f51 | They remove races within the tests' own tools | |
| 94ff8504, 9b20e4f1 | They wait for the event instead of assuming its time | |
| 39dddf4c, 9e51193e | They change the tests' share of the processors, and a message | |
| 9cf4b82d | The simulator already excused a note of a loss while a disk was harmed. It now also goes by when the note was sent | |
| a5af1f16, 1bf718fe | The simulator's checks see more than before | |
| a8d54807 | A unit test replaces a seed that no longer tells its story | The seed still passes |

## The changes to the product

Those in the same range were read for wrong answers, and none was found.
