# A setting finished with no copy

A model found this in the manual. While the control nodes had no majority, a setting finished after 2.5 s with a warning. A lost disk then took it.

## Cause

The only copy was in etcd, which takes no write without a majority.

## Fix

A command reaches its server through a control node, so one is always up. Each now has a depot: a file that takes copies with no vote. What etcd is late for goes to all depots, and the command finishes once one has synced it. If none does for 15 s, it ends as `unknown`. A stop waits for none of this.

Deposits name the server's life by a random number that etcd has. So a later life takes only those of the one before, and a late or left-over deposit undoes nothing.

Never finishing without a majority had been [tried](device-disk-loss.md). It stops the scripts that the manual of 0.4.0 lets run with one control node.

At first, a server on a backup waited only 0.5 s for any depot, since a backup does not show that it is behind. A model that reviewed this held up the one control node for 4.8 s, and the finished value was lost for good. A depot now gets 5 s while its broker seems to be up (`depot_link_test.cpp`).

## Test

`test_what_finished_with_one_control_node_left_outlives_the_disk` and `test_a_setting_that_no_control_node_takes_does_not_finish_and_holds_up_no_stop`.

## Cost

Three messages, and a control node's connections to the brokers. After a crash, a control node that is down delays a server's start by 0.5 s, or 5 s if its folder is empty or old.
If the one control node that has the value is down when the server loses its disk, nothing that is up knows of it. The older value is then in doubt, and no driver gets it unasked.
