# Two faults of a paused Bluesky scan

A model that had not written the code found both on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A motor moved on for 5 s for each motor on a frozen server | The RunEngine stops one after another, and each waited for its answer | The first `stop` also sends those of the plan's other moving motors | `test_a_server_that_does_not_answer_holds_up_no_other_motors_stop` |
| With a device that forbids a replay, a step had the last step's trains, or was read before its write had ended | A pause ends the plan's `wait`, and only `Motor` made up for it | `Detector.read` and `Live.read` wait for their trigger. A `Signal` has the plan wait for its write | `test_bluesky_steps.py` |

Not waiting for a stop's answer was rejected, since a plan's own `stop` must be able to fail. The first fix knows the RunEngine's method by name, and falls back to the old way if that changes. Other packages' devices are still stopped in turn.
