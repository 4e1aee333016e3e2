# Four device fixes turned away what 0.3.1 had done rightly

A model that had not written the fixes found these by reading them, and showed them on real processes. None was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `restore` of nine or more values that one device rounds ended as `unknown` | Each pass can tell only of its last write that it was rounded, and there were eight passes | A pass that learns of such a value does not count. So n rounded values still take about n²/2 writes | `test_many_values_that_the_ioc_rounds_are_restored` |
| An `mbbo` without labels could not be put in the state whose raw value is 0 | That state looks the same as one that was never defined | It counts as defined if no earlier state has a label or outputs 0. In such a table with no state for 0, the first undefined state passes too, as it did in 0.3.1 | `test_a_state_without_a_label_may_output_zero` |
| A call with `--timeout 1` that changed a remembered reading ended as `unknown`, just after the control nodes had lost their majority | Only settings and locks cut their wait for the copy to fit a short timeout | Such calls do too | `test_a_short_timeout_does_not_wait_out_the_copy_of_a_reading` |
| After an upgrade, `history` knew no value for the time from the older server's last change to its end | That release's era was taken to end with its last change | It lasts until the file was last written. After a crash, that can be 10 minutes early | `test_an_older_releases_values_hold_until_it_last_wrote` |

Another model found that the last fix believed too much. If the older release's folder was copied without its files' times, `history` gave values for the downtime until the copy.
The file's time now counts only if some file of the folder is older than the last change, as `owner` is. Otherwise the values are unknown from that change on (`test_an_older_releases_values_do_not_hold_until_its_folder_was_copied`).
A start that ended before it served, as for want of a majority, renewed the file's time in the same way. So the era's end is now stored as the file is first opened (`history_eras_test.cpp`).
