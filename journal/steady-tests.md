# Rare test failures

**Problem.** CI's `test` stage failed once on code that had passed by hand, and the part of the output that was kept did not name the
test. `.ci/run` now ends with the failed tests and findings of each failed stage. Which test it was is still unknown.

**Method.** The system tests ran 17 at a time, mostly two suites at once on 20 to 22 cores, beside compilers, at a load of 35 to 280. That
made 15 whole runs (one of them CI's) and three that were cut short. The quick tests of commands ran four times more, CTest eight times
and once under ThreadSanitizer, and the recording under ThreadSanitizer 31 times. No test failed twice, except the one that was new.

| Failure | Cause | Now |
|---|---|---|
| No verdict after a cancelled drain and another control node's death | For up to 100 ms the node said "up" before it had begun to rejoin | It is up only once it votes |
| `reload` refused straight after `drain` | `drain` asked the node, and `reload` the control nodes, who hear 200 ms later | `drain` waits for them |
| ThreadSanitizer, at `down` | `down` and the supervisor each send SIGTERM. The second met a closing pipe, or killed the node in its shutdown | The handler stays |
| "The control nodes have lost their catalog", in the stored hall | Real. `--force-new-cluster` drops the log's end, but not its effect on etcd's store. The others replayed the log, and had 75 entries against the survivor's 76. Only a client that changed its control node noticed | A survivor with no snapshot replays its log too |
| A command timed out while a device server's disk was stalled (the new test, twice) | 5,000 unfinished settings, each asked after five times a second | Once a second. One busy core still failed one run in two, so CI uses commands that finish at once, and the `hall` profile keeps the first form |
| The scrub's test could not open a file | Repair withdrew it between the judge's two looks | That is a violation like any other, and the test polls on |
| A viewer saw 57 of 60 trains | Probably the start, which took 0.6 s: trains built before it committed are shown as between runs | The test counts by train ID |
| clang-tidy, on a fresh machine | Tango's headers were not installed | The lint installs them |

## Left as they are

- Two tests failed in one stall of the disk, while other programs wrote 1 to 2 GB/s to it. A probe's `fdatasync` took 3.1 s, and etcd had
  no leader for 3.7 s. The tests' limits do not allow for a stall of every node's disk at once.
- On two shared cores, the first shell command of the device trial was accepted 0.18 s after its deadline as the judge reckons it. The
  judge allows a process 1 s to start, and this one probably took longer.

## Wrong guesses

- **That the work beside CI's tests starves their disk.** The probe synced 20 times a second through most of a CI run's system tests,
  with compilers at a load of 180, and never took 150 ms.
- **That tests with random frames have thin margins.** In 300 draws, no hit was missed or invented, and the noise was at most 4.7% off
  against a limit of 6%.

Linux shares the processor by session here, so `nice` does not rank one shell's jobs against another's.

## A folder that vanished under a poll

`test_a_run_that_cannot_be_sealed_says_so_and_is_fetched_and_deleted` failed once in three runs of CI. It waited for a run's files to go with `Path.glob`, which raises if a folder is removed between being listed and being entered. Such polls now use `paths_in`, on `glob.glob`, with the same patterns and limits.

## An added node that stands in

A test said that a storage node which is added on the same disks gets no file of the open range. A model paused three of the other four for 1.2 s, and the node got five: a train needs two nodes. The test now allows that if a builder has logged that it parked pieces.

## Before 0.5.0

After the redesigns, about one of the 1,640 system tests failed in each run, and seldom the same one twice. Three whole runs and a part of one, at a load of 90 to 490, were examined failure by failure, and the new tests were read for races.
Forcing a suspected order with a pause found more than repeating a test did. The causes are in `bugs/`, and [another model checked each changed test](check-of-steadied-tests.md). Three kinds had nothing to do with the test that showed them:

| Kind | Evidence | Remedy |
|---|---|---|
| Linux shares the processors among sessions. Each node is one, but all of pytest's workers had one between them, with their detectors and clients | On a full machine a worker waited 5 to 7 times as long as it ran. With its own session it was 1.8 times, in one sample at a somewhat lower load | Each worker calls `setsid` |
| A strict expected failure of a bug that shows only most of the time | Repair met its aim in 2 of 32 trials | It must do so six times in a row |
| An input that depends on the train ID, and so on the time of day | A replayed "dark" run had photons about one time in five | The source is dark |

The last looked like a hang under load, and was first taken for one. A timeout should quote the last answer that it got.
Making the suite cheaper was tried only as far as a profile, which was flat: no function had over 2%, and loading shared libraries had 3%. As many tests run at once as before.

Two tests still failed afterwards, in a run beside the check of the promises. Each had failed before at a load over 250. Neither the tests nor the product were changed for them.

| Test | Load | What is known |
|---|---|---|
| `test_150_percent_of_capacity_for_60_s[storage]` | 100 | It saved 89% of its capacity, where 90% is promised. One of the equally capped nodes had been found slow, as in known issues 3.2 and 3.3. Ten trials on a quieter machine gave 93% to 98.5% |
| `test_a_slow_node_is_named_and_the_run_goes_round_it` | 410 | A capped link was called a slow disk. The shared disk may really have been slow. This was not traced |
