# UDP detectors on a busy machine

The system tests were repeated at a load of 100 to 400 on 32 cores. Those of detectors, recording and live data also ran while their processes got random pauses of 50 to 200 ms. Of 332, four failed under the pauses.

| Failure | Cause | Now |
|---|---|---|
| A run started although a module's IDs were off by one, at 100 Hz with no timestamps | The product. It took the least of up to eight measured offsets, the newest of which may rest on one train, and tried for 2.5 s. One packet that was 5 ms late sufficed | It takes the median (`id_offsets_test.cpp`) |
| Modules were out of step, in four tests | `Sender` gives no timestamps, and read a file between one module's burst and the next. Since [arrivals must prove the step](../../proof-of-step.md), that gap counts | It builds all bursts first, and sends them side by side |
| Cables were swapped before the tenth train | The test went by the hall's forecast of that trigger, and the sender was behind | It goes by the sender's count |
| An untrue `overload` | The product | See [true reasons](../../true-reasons.md#overload-as-the-default) |

## A hall that was overloaded with no fault

`test_one_front_ends_fast_clock_costs_no_whole_train` capped the builders at 136% of the beam, both ways. But parity makes a train half as large again, so only 91% could leave.
The backlog filled the buffers just as the run ended. Builders may now send 1.5 times as much, and the test allows no partial train either.

| | Before | Now |
|---|---|---|
| With no fault | 3 of 6 runs had partial trains. The slowest train took over 3 s | |
| With the clock's leap | 4 of 12 had partial trains, and a later run lost one | None of 6. The slowest took 0.6 s |
| With a source that believes the leap at once | The test failed 1 of 4 times | 4 of 4 |

## Left as they are

Each was seen only at a load of over 250.

- A sender could not keep up its rate of 20 Hz or 2 kHz, and a test's cut outlasted the buffer.
- At 2 kHz with files of 16 trains, storage twice did not copy a stop within 10 s. The cause was not examined.
- Overloaded storage links once carried 82% of their capacity, where the test wants 90%.
- One train of a swapped cable was said to have too few rows. By reading, its intake stalled between its two ports.

One test at 2 kHz lost packets when its intakes were paused for up to 0.2 s. A socket of 4 MiB holds about 60 ms of those.

A packet's time is when the intake reads it, so a stall of that process looks like a late packet. The kernel's timestamps would be truer, but two ports would then have to be merged by them. That was not tried.
