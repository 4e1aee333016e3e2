# EPICS writes finished though a `calcout` held them back, or bits were cut off

A model that tested the clients found both on a real IOC.

| How it showed | Cause | Fix |
|---|---|---|
| A target in a `calcout`'s input finished while the record was disabled, not yet scanned, or held back by `OOPT` | Only `VAL` and an `mbboDirect`'s bits counted as outputs | Such a target does too |
| 12 was written to an `mbbo` with no states and `NOBT` 3, and the hardware got 4 | Device support masks the raw value | The write fails, also for an `mbboDirect`, unless the support outputs `VAL` as it is |

The tests are in `test_epics_outputs.py`.

## What was left alone

A setting in a `calcout` is applied once the record holds it. It may be a threshold, whose write is meant to output nothing.
A `longout` with `OOPT` On Change or Transition To Zero outputs nothing if it is sent the value that it holds, and that write finishes. Its hardware differs only if something has changed it behind the record's back. Calling it unknown would fail every repeated write. It was [made unknown later](epics-repeated-value-not-output.md).
