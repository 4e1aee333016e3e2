# One storage node's hung folder held up every client and node on its machine

**Found by** a model that tested as a user, with a FUSE mount that it stopped. Another model fixed it.

**How it showed.** `status`, `fetch` and `verify` did not answer. A front-end that was restarted did not come up, so trains lacked its module until the mount was back.

**Cause.** Before it dials a node, each caller looked up that node's folder, to tell its own hall from another on the same ports. A storage node that started also looked up the folders of all nodes, to reckon the room to keep free.

**Fix.** The caller finds the name in a listing of `data_dir`, which does not enter the mount. A storage node looks only at the folders of the roles that it keeps room for.

**Test.** `test_hung_folder.py`.

**Left open.** By reading: a storage node with no `keep_free_gb` still waits at its start for a hung folder of a control node or device server on its machine.
