# A drained control node voted again

A model that had not written the code found this by testing release 0.3.1.

## How it showed

At about one start in three, a drained control node joined etcd's cluster, and left it a second later. If it was stopped in that second, it kept its vote. The death of one other control node then stopped the hall.

## Cause

The thread that keeps etcd began before the node had read its drain mark.

## Fix

The mark is read before that thread begins.

## Test

`test_a_drained_control_node_does_not_join_again_as_it_starts` in `tests/system/test_one_catalog.py`.
