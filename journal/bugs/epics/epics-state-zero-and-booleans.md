# State 0 and booleans passed the gateway's checks

A model that had not written the code found this on a real IOC. An `mbbo` with only the states 1 and 2 took 0 and the empty label, and output 0. An `ao` limited to between 5 and 10 took `true`, and held 5.

## Cause

The checks looked only at numbers, which a boolean and a label were not, and state 0 was taken to exist always.

## Fix

`numbers_meant` gives the number that any value stands for, and all checks use it. State 0 is judged like the others, except in a table with no labels.

## Test

`test_state_zero_and_a_boolean_are_checked_like_any_other_value` in `test_epics_other_values.py`.

## Cost

If a labelled table's state 0 has no label and outputs 0 on purpose, its entry now needs `limits`, and the type `integer`.
