# A power cut just after a start left settings in doubt

A model that had not written the code found this. A server told the control nodes the number of its new life before its disk had it. After a power cut within a second, the disk looked like an old one, so drivers waited for a user.

The number is now synced first. A start waits for that for up to 2 s.

`test_a_power_cut_just_after_a_start_leaves_no_doubt` shows it.
