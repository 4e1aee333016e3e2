# A child that was forked beside a `Server` hung

A model that reviewed other fixes saw a system test hang in EXtra-data's validator, which forks workers. Beside a driver that polled at 1 kHz, 2 or 3 of 3000 children never returned from `os.fork`. With no polls, none hung.

## Cause

For each call of a driver, the server's thread makes a Python thread state, and locks their list without the interpreter's lock. In a forked child, Python 3.11 takes that lock before it renews it.

## What was done

The devices' tests run the validator as a program of its own, and the manual says to use `spawn`. The bug is not fixed, and has no test, since it shows only by chance.
Keeping one state for each of the server's threads would leave only their first calls open to it. That was not tried.
