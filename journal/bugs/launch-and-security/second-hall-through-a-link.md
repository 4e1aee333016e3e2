# A copy of a hall took the running original's disks through symbolic links

**Found by** a model that tested the unreleased [guard against a second hall](../storage/whose-disks.md).

**How it showed.** The entries of `disks` were links in the hall's folder. A copy of that folder, started beside the original, called them `ok`. After `run delete 1` in the copy, the original could read none of that run's 30 trains.

**Cause.** The guard tells a disk from a copy of it by the place that its roll names. It compared the paths as text, so the same disk under another name passed for a copy.

**Fix.** If the texts differ, the file system is asked whether they are one folder. Only the entry with this disk's label is looked up, since another disk may hang.

**Test.** `test_a_second_hall_does_not_take_a_running_ones_disk_through_a_link` in `tests/system/test_linked_disks.py`.

**Rejected.** The first draft read every disk's label before anything else. An error there would have hidden that disk's copy of the catalog. Now the label is read only if the roll names another node folder that exists.

**Cost.** A label read and two look-ups, in that case only.
