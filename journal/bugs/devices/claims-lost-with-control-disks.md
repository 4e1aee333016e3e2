# Claims were lost with all the control nodes' disks

A model that had not written the code found this by reading. Claims on devices are only in etcd. If all control nodes lost their disks while a server was cut off, a second server was granted its devices with no `disown`, and both drove the hardware.

## Fix

The control nodes know of such a loss, since the next epoch begins with a copy of the catalog. They then enter a stand-in claim for each configured server. It goes when that server is running, starts on a folder that it has driven from on the same host, or is disowned.

An empty etcd looks the same in a new hall. So a server that has not driven from its folder waits until the control nodes have said, at their first epoch, whether there was a loss. It enters no claims meanwhile, which would oust the true server as that comes back.

A refused server had also entered its folder's token in the empty etcd, so that the true server's next start would be refused as another hall's. An empty folder now gets its token only once its claims are granted.

Storing the claims in the catalog was rejected, since devices would then need the storage nodes at every start. Claims that expire were rejected earlier.

## Test

`tests/system/devices/test_lost_claims.py`.

## Cost, and what is left

With several hosts, a server's first start needs the catalog to have been served once. After a loss, a server with an empty folder takes a `disown`.
The stand-in claims follow the configuration of the moment when the hall serves again, and know no host. Devices that were given to another server before then, and a server that was replaced before the loss and starts again on its old folder, are not covered.
Nor is a second server that starts together with control nodes on old disks, if those have no claim of the first: an old etcd already says that there was no loss. A model that reviewed this showed that.

Those three were [fixed later](two-servers-after-lost-claims.md).
