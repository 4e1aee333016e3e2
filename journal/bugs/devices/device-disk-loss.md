# A device server with an empty or old disk had other settings

A model found this in the manual and the history of 0.3.1. Such a server answered with the configured or older values, and no locks.

## Cause

Settings and locks were on one disk.

## Fix

`SettingsCopy` sends them to etcd in numbered rounds. A round's number is synced before it is sent, so at its start a server takes just the copies that its disk has never had. No clock is compared.

A command that changes a setting, a lock or a remembered reading finishes only once etcd has that device's values. That also closed a hole that needed no lost disk: a power cut just after a move had finished brought the motor back at an earlier position.
Taking a folder over removes the old copy. A model that reviewed the first version saw that its other values would have come back with the next empty disk.
A model that tested it found that a server on an empty folder reused the numbers of rounds that its absent disk had never sent, so that disk later undid newer settings. Each life now reserves its numbers in etcd.
A model that followed up a reviewing model's lead found that the copy overruled a folder that was being taken over, if the first start was refused, as it is until a dead server is disowned. That start had already written `owner`. Such a folder now gets its owner only once the old copy is gone.

## Tests

`tests/system/test_device_disk_loss.py`.

## Cost, and what was tried

Finishing a setting takes a write to etcd more, and finishing a move a sync and that write. While the control nodes choose a leader, or lose their majority, that takes up to 3.5 s. In the first trial with 12,000 devices, four shell commands with a timeout of 1 s therefore ended as `unknown` while control nodes were paused and killed. A timeout under 4 s now also limits the wait for the copy.

At first nothing waited for the copy, readings were left out, and the rate was 1 kB a second, in the belief that an idle hall never compacts etcd. It does: the control nodes' keep-alive entries lead to a snapshot. The limit now delays commands instead of leaving them unprotected.

Showing every remembered reading as unknown after a lost disk was not built. A driver that has never remembered an unknown value would start in `ERROR`, and nothing would get it out.

## Not fixed

A value that is set while the control nodes have no majority is lost if the disk is lost too before they are back, though no driver now gets the older one unasked ([setting-states.md](../../setting-states.md)). In that test every machine that was alive at the time is gone, so nothing could know of the value, or even that there was one.
The nodes that return are in the same state whether it was set or not, so they must give the same answer.

The only remedy is never to finish such a setting. That was tried: with one control node left, the setting ended as `unknown`, and `wait()` had not returned after 5 minutes.
`test_a_server_drives_on_without_a_quorum_and_returns_with_an_empty_disk` failed, and 0.3.1 lets people drive on so. Every loss of the majority would stop their scripts, and the value would still be lost with the disk.

If the last control node outlives the server, it could hold the value meanwhile. Its etcd takes no write alone, and its broker stores nothing, so that needs a new message and a new file. It was [built later](setting-finished-with-one-copy.md).
