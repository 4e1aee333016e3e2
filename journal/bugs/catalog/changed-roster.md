# Storage nodes that come and go

A model that was testing the operator's tools of release 0.3.1 found these. The tests are in `test_changed_roster.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A node "may be switched off", though it had the only files of runs that the catalog had forgotten | A drain counted only the runs that the catalog lists | It hands those over, and then exits with 1 and names the other folders. Without a ledger, no other node can take them |
| A replaced machine booted with its old file, and spoke for its successor. When that died, its share was never rebuilt | A caller with the hall's secrets was believed about its name | Its challenge tells the host that its own file gives it, which must be the one in the listener's. Its IP address would not do, since a machine may call from any of several |
| `reload` dropped a paused node that had not been drained | Only a node that had reported within 1 s counted as in use | A silent storage node counts while it is linked, or has a share of a redundant run |
| Run 102 followed run 1 after two nodes were added while the hall was down | New nodes looked like lost disks | No numbers are skipped if all nodes are up, and all that the newest run knew have their folders |

**Cost.** A node with a new host is turned away until the others have reloaded, which `up` sees to. A dead storage node can be removed only once the others have rebuilt its share.

**A slip in the second fix.** Another model, which was testing it, gave a machine another name in `[hosts]` while its nodes ran. `reload` succeeded, but their next calls were turned away, and runs hung. A caller had worked out its own host only once. It now does so again on each reload.
