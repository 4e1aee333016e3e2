# Recorded values that changed their form

A model that was testing found that DA01 called values known which no device had had. After a driver's restart had changed a property from a number to a text,
the number was stored as "". After a change from a large integer to a number, the number was -2⁶³. A unit that was added labelled the earlier values too, and a
text was cut at a zero byte.

One form was chosen for a whole column, and `known` did not depend on whether a value fitted it. Now each value goes to the column of its own unit and form, as
a change of unit already did. Only runs of earlier releases still lend a unit to the stretch before. A text with a zero byte is unknown.

`fetch` also spread an array over all trains in memory. It now writes a megabyte at a time. It also held every *change* of the run, at up to 64 kB each, and so did an export.
Beyond 16 MB, arrays now wait in a file with no name on the target's disk, each with a checksum (`tests/unit/files/array_spill_test.cpp`). Until DA01 is written, they take that much room there.
A fetch of a run with 539 MB of arrays peaked at 199 MB instead of 640, and wrote the same bytes.

Tests: `tests/system/test_recorded_forms.py`.

## Joined runs

EXtra-data reads all files into an array of the first file's type and width. h5py repeats a single column to fill that, so `[7]` came out as `[7, 7, 7]`. Arrays
now have at least two columns, and other widths fail with an error.

An integer beyond 2⁵³ is still rounded if the first run has none. Only a type that does not depend on the values would end that:

| Type | Why not |
|---|---|
| Long double | Tried with h5py. It is exact and has NaN, but `numpy.polyfit` and xarray's `groupby` refuse it, for every integer property |
| Always i64 | Not tried. Unknown would be -2⁶³, which silently spoils each script that skips NaN, as the manual has told them to |
