# A setting lost to a slow disk, or to a control node that was away

These were known issues 2.123 and 2.122, and both had been written into the promises as limits.

## A trip on a slow disk

A driver published that its supply had tripped, and its process died. `publish` waits only 0.5 s for the disk, so that a stalled disk holds up no driver. The next life gave the hardware the old 500 V.

The copy on the control nodes could not help. A round's number is on the disk before any of it is sent, so a stalled disk stalls the copy too.

| Option | Why not |
|---|---|
| Wait for the disk for ever | A stop would wait behind it |
| Send the value under the next round | Another device's sync can put that round on the disk without this value, and the next life then ignores it |
| A file in `/dev/shm` | Its name must be guarded against other users, and systemd may remove it |
| Only tell the control nodes that the disk is late | That exists, but takes up to 1 s, and the value itself is lost |

Such values now go to the depots under a number of their own, which the device writes to its disk in the same record as the values (`stores/overtakers.h`). `publish` waits up to 0.2 s more for a depot, and not at all while the depots are late too, as when they share the stalled disk.

## The only copy is away

A setting finished while two control nodes were down, so only the third had it. Then that one died, and the server lost its disk. The server showed the older value, in doubt, and never asked again.

Nothing that is up can know of the newer value. Not starting until every control node has answered would be right, but one dead control node would then keep a server with a new disk down for good. Asking the others whether they had been up all the time proves nothing across a partition.

So the server starts as before, names the silent control node, and goes on asking it, also in later lives (`stores/late_depots.h`). A late value replaces a setting only while that is still in doubt, so it never undoes a user's decision. Late locks are not taken: a lock that appears minutes later would stop a scan that began without it.

The first version kept only one such life, and lost it when the server was killed 0.2 s after its start. That showed an older fault too: a second try at reconciling could store a lower round than it had reserved, so that an intact disk looked old.

The old expected failure asked that the older value is never shown. `test_late_values.py` asks instead that it is marked, that the control node is named, and that the newer value returns. A user must see the values to confirm them.
