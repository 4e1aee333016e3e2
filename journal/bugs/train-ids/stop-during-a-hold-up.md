# A stop during a hold-up left trains out

A model that had not written the code found this, by comparing the fix in [runs-around-a-stopped-detector.md](runs-around-a-stopped-detector.md) with 0.3.1. No release had it.

**How it showed.** If all packets were held up for a second during `run stop`, the run ended at the last train that had come.

**Cause.** The stop took 0.7 s of silence for the detector's end.

**Fix.** It waits for the trains that were due by the timing before the silence, until that has lasted `buffer_s`, or the request 2.5 s.

**Test.** `test_a_run_that_is_stopped_while_packets_are_held_up_has_their_trains`.

**Cost.** `run stop` just after the detector has stopped takes about 2 s instead of 1.
