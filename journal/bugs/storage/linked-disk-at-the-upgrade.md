# A linked disk that was replaced during the upgrade was called not mounted

**Found by** a model that tested the unreleased [fix for linked disks](whose-disks.md).

**How it showed.** An entry of `disks` was a symbolic link to a subfolder of a disk. That disk was replaced after 0.3.1 had stopped, and the new release never used it.

**Cause.** Release 0.3.1 noted the link as the mount point. The new code resolved it, and so expected a mount on the subfolder.

**Fix.** A noted link says only that it led to another file system. An empty folder behind it is a new disk unless it is on the link's own file system, or on the root's.

**Test.** `tests/system/test_linked_disks.py`, with a replaced disk and with an unmounted one.

**Cost.** If a linked disk is unmounted at the first start after the upgrade, is not in `/etc/fstab`, and has its mount point on a third file system, that is taken for a new disk. So it was by 0.3.1, whose note cannot tell the two apart.
