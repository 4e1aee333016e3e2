# A stop in a retry left the motor record its target

A model that tested the clients saw it once: after a stop had finished, another client's `SPMG` Pause and Go moved the motor to its old target (known issue 2.115).

## Cause

A `STOP` during a retry makes the record done, and keeps `VAL`, with `LDVL` equal to `DVAL`. Pause then makes it judge whether to retry. A move that turns the motor round is a retry too, so the whole way can be left. The real record does this every time with the tests' controller.

## Fix

A stop that found the motor moving withdraws the target once if `RCNT` is not 0. A motor that rests after missing its target is still left alone.
The first attempt withdrew after every stop that had found it moving. A readback with more noise than `RDBD` would then have caused small moves after ordinary stops.

## Test

`test_a_stop_withdraws_the_target_of_a_retry`, on the real record and on the imitation, which now keeps that target too.

## What is left

If it is another client that stops a retry, the target stays, as in any IOC.
