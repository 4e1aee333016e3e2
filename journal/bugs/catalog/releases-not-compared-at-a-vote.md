# Disks voted beside another release

A model found it by reading the code (known issue 2.93).

**How it would show.** Without a quorum, a control node of a later release votes from its disk beside the others. They exit on its first entry, if its catalog format is new.

**Cause.** Only a node that joined compared releases.

**Fix.** Before a node votes from its disk or founds a cluster, it reads the hello of each control node that answered its roll call. If one has another protocol version, it goes ahead only if most have its own.

**Test.** `tests/unit/etcd/release_test.cpp`.

**A wrong guess.** Members' names have the catalog format, but a new name is published only with a quorum. After an upgrade of all nodes, each would have waited for the others for ever.

**Cost.** One connection to each other control node. Releases up to 0.5.0 do not check.
