# Saved settings did not come back

A model that had not written the code found this, on real processes of 0.3.1. `save` during an IOC's outage replaced a good file with one that lacked its values. A file with a NaN in an array could not be restored at all. `restore` interrupted its own ramps.

## Cause

`save` dropped unknown values without a word, and wrote NaN as a null that the parser refused. `restore` began a device's next write when the last was applied, though a device has one command underway.

## Fix

`save` leaves out just what `restore` would refuse, names it, and keeps the old file's value for it. A null in an array spoils only that value. `restore` waits for each write's end. A property still shows the value of a write that was cut short, so the server gives `compare` and `restore` an unknown for it.

## Tests

`tests/system/test_saved_settings.py`.

## Cost, and what was tried

Refusing to save was rejected: a target that nobody has written is unknown too, and would prevent every save. A file can therefore hold values from two moments.

A model that reviewed the fix found that `save` then refused to replace a damaged file while a value was unknown. Such a file has nothing to keep, so it is replaced: `test_save_replaces_a_damaged_file_though_a_value_is_unknown`.
