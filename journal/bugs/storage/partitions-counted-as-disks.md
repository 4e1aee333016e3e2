# Two partitions of one drive counted as two disks

**Found by** a model that read the journal of 0.4.0, and fixed by another.

**How it showed.** By the code, `status` claimed any one disk while two nodes had their files on one drive. It was not tried on a real one.

**Cause.** Disks were compared by their file systems' device numbers.

**Fix.** Each device is followed down to its drives in `/sys/dev/block`, through partitions, logical volumes and software RAID. Disks with a drive in common are shared.

**Test.** `drives_test.cpp`, on a folder that is laid out like the kernel's.

**Left open.** The kernel does not show there what lies under a hardware RAID, btrfs or ZFS. Disks are still dealt one by one, so two nodes may get one drive where another deal would have avoided it. The claim is then withheld.
