# `up` succeeded over a hall of another release

A model that was testing the operator's tools found it.

**How it showed.** It exited 0 with no node started and none ready.

**Cause.** A running node of another release counted as one that is still to become ready.

**Fix.** It counts as a failure. `doctor` had called such a machine healthy, and now counts a node of another release or hall as a problem. That costs one more round of questions.

**Tests.** `test_up_fails_while_a_node_of_another_release_runs` and `test_doctor_names_a_node_of_another_release`.
