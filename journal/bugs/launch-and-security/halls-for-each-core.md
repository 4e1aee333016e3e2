# CI ran more halls than it meant to, and passed with skips

A model found both by reading `.ci/run`.

It meant to run one hall for each two cores, but counted the cores before it confined the timed tests to five eighths of them. So 32 cores gave 17 halls on 20.
`scripts/test` now counts them itself, and runs 11. No test's limits have changed. The system tests take a few minutes longer.

Without root, loop devices or an IOC, whole groups of tests were skipped and CI still passed. A system test's skip now fails it, unless
`tests/system/allowed_skips.txt` has the reason. The C++ tests' five skips are not checked.
