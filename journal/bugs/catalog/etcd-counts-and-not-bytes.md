# etcd's log was bounded by count, and an append by one second

Models that were testing found both (the second was known issue 2.61).

**How it showed.** With arrays of 3.9 MB/s, control disks of 400 MB filled in a minute and etcd ended everywhere. On a crowded machine, an entry of 5 MB was never committed.

**Cause.** etcd snapshots every 200 requests, keeps 5,000 in memory, and looks for files to remove only every 30 s. Release 3.5 has no option for the last two. An append was cancelled after 1 s whatever its size, and then proposed again, also while the first was under way.

**Fix.** Large requests are followed by empty ones, one for each 128 KiB. The node removes the files of etcd's log that etcd has unlocked. An append gets 2 s more for each MiB, and a large command is not appended while it is queued or under way.

**Tests.** `ItsOwnLogIsTrimmedByBytes` and `ALargeAppendGetsMoreTimeThanASmallOne` in `tests/unit/etcd/log_test.cpp`.

**Wrong guesses.** `--snapshot-count` had been lowered from 5,000 to 200, which was not enough. And an unlocked file is not always an old one: an etcd that has died holds no lock. So the same process must answer a linearizable read between the look and the removal.

**Cost.** About 16 more requests to etcd for each MiB of values, with their snapshots. etcd's store still needs about three times the catalog's size.
