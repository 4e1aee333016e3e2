# A remembered unknown came back as 0

A model that had not written the code found this, on real processes of 0.3.1. A stepper remembered that it had lost its position. After a restart it was at a known 0, and an array with a NaN was back at its first value.

## Cause

None, NaN and infinity were all stored as JSON's null, and stored values had to pass the checks for a client's write.

## Fix

Numbers that are not finite are stored as texts. A stored unknown, or an entry that cannot be read, is unknown. The nulls that older releases stored read as unknown, or as NaN in an array.

## Tests

`test_remembered_values_come_back_as_they_were`.
