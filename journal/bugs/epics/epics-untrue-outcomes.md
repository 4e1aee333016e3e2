# EPICS writes had untrue outcomes

A model that had not written the code found this, on real processes of 0.3.1. A write exited with 1 though the motor moved. One to a disabled record exited with 0. And -1 reached an unsigned PV as 4294967295.

## Cause

- `ECA_PUTFAIL` was taken for "not written". `dbPutField` also returns the errors of `special` and `process`, which run after the write.
- "Disabled" was read from the alarm, which a scanned record sets only at its next scan.
- Channel Access shows unsigned and 64-bit integers as wider types, and limits were not checked for arrays.

## Fix

After `ECA_PUTFAIL`, a plain PV's write has failed only if the field is as it was, and a motor's only if `DISP` is set. For a scanned record the gateway compares `DISV` with the PV that `SDIS` names. It takes the type of `VAL` from `RTYP` and `FTVL`, and checks each element against the limits.

## Tests

Four tests in `tests/system/test_epics_truth.py`.

## Cost, and what was tried

A write takes one more round trip, and a writable PV two more channels. Waiting for the record's next scan was rejected: it would block the device, and a time stamp need not show the scan. The first guess was that a failed write with a callback never processes its record. A calc record went `INVALID` after one, so it does.
