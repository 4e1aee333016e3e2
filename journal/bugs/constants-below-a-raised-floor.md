# Runs began while their constants were below the floor

A model that had not written the code found it. After `at_least` was raised to two nodes, an `offset` run was saved while its constants had two copies. The loss of two disks destroyed its offsets.

**Cause.** A start checked the constants' copies only for a dark run with no redundancy at all.

**Fix.** It checks them whenever the dark run's floor does not cover the new run's.

**Test.** `test_no_run_starts_before_its_constants_meet_a_raised_floor`.

**Cost.** Starts are refused until repair has raised the constants, or a new dark run is taken. Constants are never raised from two machines to a rack, which is a known issue, so that change can need the dark run.
