# `reload` succeeded although the nodes' files differed

A model found it by comparing the manual with that of 0.4.0, which says that `reload` names each node whose file differs.

**How it showed.** With another `[archive]`, `disks`, `[recovery]` or `[detector]` in the caller's file, `reload` exited with 0. The manual had been changed to say so.

**Cause.** Only the roster, `[[devices]]` and `[processing]` were compared.

**Fix.** Each node shows a digest of every other key of the file that it last read, and `reload` names the nodes and keys. It compares files and not the values in force, since the manual has those wait for a restart.
Keys that the manual lets a machine or a user set otherwise are left out.

**Cost.** A field in each node's status. A key that one copy sets to its default and another leaves out counts as a difference, and so does one folder under two spellings.

**Test.** `tests/system/membership/test_differing_files.py`.
