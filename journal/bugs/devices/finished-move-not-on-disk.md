# A finished move was forgotten in a crash

A model that had not written the code found this on real processes. With the server's disk full, a move and the opening of a valve finished. After a crash the server had the old position and a closed valve, as known values.

## Cause

A command that changed only remembered readings finished even if the sync failed or took 2 s, so that a sick disk would not keep a motor from being driven. Its answer had a caveat, which scripts do not read.

## Fix

Such a command now waits for the disk as a setting does, and ends as `unknown` if the sync fails. If the disk stalls, it ends so after 15 s. It is applied all the same, and later commands are not held up.

## Tests

`test_a_move_whose_end_a_full_disk_did_not_take_has_not_finished` in `test_stops_without_a_disk.py`. Four tests had demanded that such a command finishes on a full, failed or stalled disk. They now demand `unknown`, and still that the hardware acts.

## Cost, and what was rejected

A scan stops at a server's full or failed disk, and waits for a slow one. Ending as `unknown` after the old 2 s would have failed scans on a disk that is only busy.
Sending the control nodes a copy that the disk lacks was not built. A restart relies on each round's number being on the disk before it is sent.
A command that is on the disk but has no copy still finishes, and says so, since devices must work without the control nodes.
