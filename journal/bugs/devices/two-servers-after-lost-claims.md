# Three ways to two servers, after the control nodes had lost their disks

Models that reviewed [the stand-in claims](claims-lost-with-control-disks.md) found them. In each, the true server is cut off.

| The second server | Cause | Fix |
|---|---|---|
| Had been replaced, and starts on its old folder | A folder that had driven on its host counted as proof | That exception is gone. Only a process that has held the devices all along removes a stand-in |
| Is given the device by the configuration before the hall serves again | A running server removed its stand-in whatever that covered | It removes only one whose devices it all holds |
| Starts beside old control disks | An old etcd already said that nothing was lost | A control node says so only from memory, once it has served the catalog since its own start and entered the stand-ins. Its relay adds that to etcd's answers |

A mark in etcd that holds for one Raft term was considered for the third. It would have to be renewed at each election, and a restored snapshot begins its terms anew.

## Test

`tests/system/devices/test_lost_claims.py`. The test that a server returns to its own folder unasked demanded the first bug, since the two folders are alike. One in which the server runs through the loss took its place.

## Cost

Both are for halls of several hosts. After such a loss, each server that was not running takes a `disown`. After all control nodes have restarted, a server starts only once enough storage nodes are up, or on a `disown` while it waits.
A device that is out of the configuration as the hall serves again gets no stand-in, and is later taken for a new one. (`test_a_device_that_was_not_configured_as_the_control_disks_were_lost_keeps_its_server`.) That was [fixed later](unconfigured-device-taken-for-new.md).
