# A sole survivor that was cut off served a second catalog

A model that had fixed the other causes of [two etcd clusters](one-etcd-cluster.md) saw this one in the code, and another showed it on real processes.
Two control nodes had lost their disks, and the third was marked as the sole survivor. With the link between them cut, the two founded a cluster of their own. Both sides reached storage, and both served.

A survivor needs nobody's vote, and looked for rivals only by calling the other control nodes. But every other node hears both sides. Each now reports how far each control node with a quorum has read its log.
A control node whose log lacks such an entry, even after a barrier of its own, has a rival. The side with fewer control nodes stops serving, and the other does not begin until it has heard so.

I first meant to compare etcd's cluster IDs, but a survivor keeps its cluster's. The catalog's identity would not do either: it changes with each confirmation, so a node that is behind looks like a rival.

**A copy of a folder of release 0.3.1** had no note of its address, so its etcd started and called the original's members. etcd's store has each member as JSON, so the address is now read from there first.

The tests are in `test_no_second_catalog.py`. It also tries mixes of current, old and empty disks, with a pause or a cut at three steps of the recovery. 108 of its 162 cases were run once, and all passed.

**Cost.** A control node that hears no more than half of the control nodes waits 1 s before it serves. Reports are about 70 bytes longer.

**Limit.** Two sides that no node connects cannot know of each other. They are merged when they meet.
