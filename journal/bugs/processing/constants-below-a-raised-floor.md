# Runs began while their constants were below the floor

A model that had not written the code found it. After `at_least` was raised to two nodes, an `offset` run was saved while its constants had two copies. The loss of two disks destroyed its offsets.

**Cause.** A start checked the constants' copies only for a dark run with no redundancy at all.

**Fix.** It checks them whenever the dark run's floor does not cover the new run's.

**What failed.** That alone refused runs for good after a change from one machine to two nodes, since only a run had raised the constants for an aim of another kind. Another model found it, and also that a test's racks had been changed so as to miss it. Constants now always serve the hall's aim, and both layouts of racks have a test.

**Tests.** `test_no_run_starts_before_its_constants_meet_a_raised_floor`, and those of constants in `test_unsettled_shares.py`.

**Cost.** Starts are refused until repair has raised the constants, or a new dark run is taken.
