# A read-only disk was not read

**Found by** a model that remounted one of `disks` read-only, as ext4 does after an error.

**How it showed.** Trains that needed that disk could not be fetched, although their files were intact.

**Cause.** A disk that failed its write probe was out of use for everything.

**Fix.** It is still out of use, but `StrandedFiles` reads it for those who ask for pieces. The node's own repair is one of them, so the pieces are copied to its sound disks with no new logic.
The coordinator, a full `verify`, and promises to keep a piece do not count them.

**Tests.** `tests/system/test_read_only_disks.py`. The test that a failed disk's files are not called gone now fails its disk in another way.

**Rejected.** Keeping the disk in use without writes would let repair count on a disk that is probably failing, and sealing would try to remove its files. The ordinary reader also renames and syncs.

**Cost.** A listing waits for such a disk for up to 1 s, and a read for up to 10 s. After that the disk is left alone until the call ends.
