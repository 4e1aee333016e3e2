# A file that a mount disguised counted as two

**Found by** a model, by reading [an earlier fix](../devices/server-and-its-client.md). Another model fixed it.

**How it showed.** Links gave one file to two nodes, one of them through a mount with its own device, inodes or times. One node gave the file up on the other's promise.

**Cause.** Files were told apart by their attributes, and no attribute survives every mount.

**Fix.** Before it asks, a node makes an empty file with a random name in each folder where its files really lie. The request names it. A node that finds the name beside its own copies does not promise.
Nobody has looked that name up before, so no cache has an answer for it.

**Test.** `test_no_node_gives_up_a_file_that_a_mount_disguises`, with an overlay as the mount. No NFS or SMB server was tried.

**Rejected.** A mark inside each file. Old files have none, and a file that an operator has copied would pass for the same one for ever.

**Cost.** A field at the end of `KeepRequest`. A node that stops during a handover leaves the empty file until its run is deleted. Two nodes whose different files are linked into one folder keep their spares, and `status` says why.

**Left open.** If the folder takes no new file, as when its inodes are used up, only the attributes are compared: to refuse would keep a full node from being drained. The same holds for a link to a single file that a server follows for its clients. Both were [mended later](disguised-files.md).
