# `up` succeeded over a hall of another release

A model that was testing the operator's tools found it.

**How it showed.** It exited 0 with no node started and none ready.

**Cause.** A running node of another release counted as one that is still to become ready.

**Fix.** It counts as a failure. `doctor` checks the machine, and still says nothing of it.

**Test.** `test_sick_machines.py::test_up_fails_while_a_node_of_another_release_runs`.
