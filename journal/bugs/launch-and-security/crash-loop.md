# A node that kept crashing held up every verdict

A model that had not written the code found this by testing release 0.3.1.

## How it showed

While any node crashed and was restarted every few seconds, lost trains got no verdict, and `run wait` hung.

## Cause

The coordinator swept only while no node had fallen silent in the last 5 s. That wait belonged to the hall, so each crash began it anew.

## Fix

The wait belongs to the train. A node that has come back since nobody held the train, and did not report it, is not waited for again. Its last report still counts for 5 s.

A plain limit of 5 s for each train was the first idea. But a train can spend longer than that in salvage, and one short pause of storage would then have lost it.

## Tests

`NodesThatKeepCrashingHoldUpNoVerdict` in `tests/sim/cut_off_control_test.cpp`, and `tests/system/test_cut_off_control.py`.

## Cost

The coordinator also looks for such trains while it waits for a node.
