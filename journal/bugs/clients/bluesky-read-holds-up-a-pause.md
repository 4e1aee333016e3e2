# A Bluesky `read` holds up a pause

A model found this by reading (known issue 3.73). `Live.read` and `Detector.read` [wait for their trigger](bluesky-pauses-with-other-devices.md) on the RunEngine's thread. It is not fixed.

An awaitable `read` was considered and not built. By the RunEngine's code, a pause cancels it and hands the plan `None` as the reading, which `rd` turns into its default of 0. A late pause is the smaller harm.

`test_a_plan_can_be_paused_while_it_reads_a_step_that_nothing_waited_for` is expected to fail.
