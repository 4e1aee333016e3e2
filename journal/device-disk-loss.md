# A device server with an empty or old disk had other settings

A model found this in the manual and the history of 0.3.1. Such a server answered with the configured or older values, and no locks.

## Cause

Settings and locks were on one disk.

## Fix

`SettingsCopy` sends them to etcd in numbered rounds. A round's number is synced before it is sent, so at its start a server takes just the copies that its disk has never had. No clock is compared.

## Tests

`tests/system/test_device_disk_loss.py`. `test_known_devices.py` shows what is left.

## Cost, and what was tried

A setting does not wait for its copy, because servers must drive on without a quorum. So one that is made then, or in the last second, is still lost with the disk. Remembered readings are not copied, and the copy's rate is limited: etcd keeps every revision until the catalog's next snapshot, and an idle hall makes none.
