# Old constants never got their spares, and a run outlived its constants

**Found by** a model that reviewed [the fix that added spares](constants-with-one-copy.md). Another model fixed it.

**How it showed.** After an upgrade, constants kept two copies, so a run that began after one node's death depended on one. With all copies gone, a run that was under way went on saving trains that nobody could read.

**Cause.** Only a placement that was made anyway added spares. Only a start looked whether storage had the constants.

**Fix.** The constants in use are placed anew whenever that gives them more copies and their nodes are well. That covers earlier releases, a disk that was full, and a node that was away for the dark run.
The first attempt at this was undone, since it could hold up a drain and take a run's room. Spares that do not fit are now given up, and they may take half of a node's room, or 1% beside a run.
The coordinator also applies a start's check to the run that is recording, and ends it once that has failed for `patience_s`.

**Tests.** `test_spare_constants.py`, and `SpareConstants.*` in the simulator. The former also has two tests that destroy every node which had the constants before an aim was raised, since spares had made two older tests pass without any raising.

**Rejected.** To end the run at once. Three nodes that restart together would then cost the beam time, and their trains are whole once they are back.

**What failed.** A node that had been away first got its spares the moment that it was back, and `ConstantsDoNotWaitForANodeThatReturnsWhileTheyAreMade` failed. It must now have been up for 15 s.

**Cost.** `end_cause` has a new value, which is stored. Folders of an upgraded hall change just after its first start.

**Left open.** After more losses than the aim, trains are saved while their constants are below the floor, and for `patience_s` while they have no copy. Builders have the constants in memory, but cannot give them back to storage.
