# Repair waited for good

A model found both by reading the code, and then showed them in the simulator on 0.3.1's code.

| How it showed | Cause | Fix |
|---|---|---|
| While one range could not be sealed, no lost file of any run was rebuilt for as long as the beam was on | Routine repair gives way to ranges that are being sealed, and did so with no limit | It gives way to each for 60 s at most |
| A node whose only disk hangs kept its share, so those runs stayed without redundancy | It went on reporting, and so did not count as away | It is away while it reports that it is failing |

**Tests.** `tests/sim/stuck_repair_test.cpp`.

**Cost.** A disk that stalls for longer than `repair_after_s` now starts a rebuild, as a silent node does.

**Still open.** Repair beside a run is still [slower than the links allow](../../yielding.md). That was not tried again.
