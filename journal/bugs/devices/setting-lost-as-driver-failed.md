# A failing driver's last value replaced a setting

A model that had not written the code found this on real processes. A supply was set to 120 V and tripped. Its `poll` published 0 and raised. `reset` then gave the hardware 0, and the 120 was lost.

## Cause

Whatever a driver publishes for a setting is kept, so that a restart does not undo an `off`. That included values from a call that went on to fail.

## Fix

The server notes what each setting was before the driver's present call. If the call fails, the earlier value comes back, in doubt, and the device's `status` says so.

| The call was | The driver starts again on |
|---|---|
| A poll, a job or the constructor | `reset`, with the earlier value, or a `set` |
| A client's command | A `set` only |

Giving the earlier value at every start was rejected: a restart of the server would switch a tripped supply on with nobody there. So was giving it at `reset` after a command, though the expected failure demanded that. An `off` that raises after it has acted looks just the same.

## Test

`tests/system/devices/test_failing_drivers.py`.

## Cost

A driver that reads a setting back with noise, and fails later in the same call, now waits for a user after a restart. A value from an earlier call that did not fail is still kept.

The first version took a yielding command's later steps for jobs, and also went back to the earlier value with `confirm_settings = false`, where nobody is asked. A model that reviewed it switched a supply on in both ways. Such tables now keep the published value.
