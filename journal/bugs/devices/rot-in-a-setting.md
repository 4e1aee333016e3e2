# One flipped bit gave a device a setting that nobody made

**Found by** a model that had not written the code, on real processes. Every release has it.

**How it showed.** A setting of 1234.5678 finished, and its server stopped cleanly. One bit of `settings.sqlite` flipped. The device started `ON` with 3234.5678, with no warning, and the server then replaced the control nodes' sound copy. A flipped bit in a property's name gave the class's default.

**Cause.** SQLite has no checksums, and only what it calls corrupt counted as damage. The backlog and etcd's values had checksums, but the table that they feed had none. Nor had a control node's depot, where a flipped bit turned 1.5678 into 1.6928.

**Fix.** Each transaction stores the sum of the rows' CRCs, and a start checks it. A mismatch is damage like any other: the file is set aside, and the control nodes' copy takes its place. A depot seals its copies as etcd's are, and leaves out one that is damaged.

**Not taken.** A CRC in each row would not show a row that is gone, and needs a new format. The sum lies in a table of its own, with the number of the last entry that it covers. So files of earlier releases, which have no sum or a stale one, open as they are.

**A wrong guess.** The depot's test first got the right value with no fix: the etcd of the one control node that was left had logged it, and committed it later. The test now takes that etcd's folder too.

**Cost.** One more look-up for each value that is stored, and two more readings of the table at a start. Neither was timed. The history of commands and readings still has no checksums.

**Tests.** `test_settings_rot.py`; all three failed before the fix. `TakesWhatAnEarlierReleaseWroteSinceForNoDamage` guards the upgrade.
