# `settings restore` changed settings, and exited with "nothing was changed"

A model found it by comparing the manual's pages.

**How it showed.** With one device server down, `restore` wrote the other servers' values and exited with 3. With one bad value it exited with 2. Both codes promise that nothing was applied.

**Cause.** It passed on the highest code of its single writes, which is true only of that write.

**Fix.** If one write was applied and another was not, it exits with 4, as an interrupted move does. Writing nothing until all can be written was no choice: a server can fail in the middle.

**Tests.** One test each in `test_device_files.py` and `test_saved_settings.py` asserted the old codes. They now assert 4, and the old code for a repeat that changes nothing.

**Cost.** A script that repeats `restore` on 3 must now do so on 4 too.
