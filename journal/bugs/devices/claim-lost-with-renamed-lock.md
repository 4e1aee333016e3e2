# A live server lost its claim if its lock file had another name

A model that had not written the code found this on real processes, with a `devices.lock` that was renamed, or a link. A second server on the same machine took the first for dead, and both drove the device.

A process with no open file of that name counted as another that had only got the number. Now it must also hold no `flock` at all. `ProcessIdentity.IsOutlivedOnlyWithProof` shows it.
If an unrelated process with some such lock gets a dead server's number, a server on another folder needs `disown`.
