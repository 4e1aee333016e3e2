# A disk whose writes hung was not read

**Found by** a model that [steadied the tests](../checks/chance-in-storage-tests.md), and fixed by another.

**How it showed.** While a very slow disk was called `hung`, its only copies could not be fetched.

**Cause.** A disk is judged by its writes, and was then out of use for reading too.

**Fix.** It is read [like a read-only disk](read-only-disks.md).

**Test.** `test_the_only_copies_on_a_disk_whose_writes_hang_are_still_read`, on a frozen file system.

**Cost.** If its reads hang too, the first listing waits for 1 s.

**Left open.** Such a disk can still go back and forth between `hung` and `ok`, with rests that double up to 5 minutes. If a listing takes over 1 s there, the first fetch can fail.
