# A driver's thread held the interpreter while the disk took a setting

A model found this by reading [an earlier fix](trip-lost-with-its-server.md) (known issue 2.117). Other Python drivers, and their stops, waited up to 0.5 s for each such setting.

## Cause

Only the interpreter's lock kept the driver from being closed under its own thread, so the thread could not give it up.

## Fix

A lock of the driver's link does that, and closing waits for it. The thread gives up the interpreter as the driver's own calls do.

## Test

`test_other_drivers_go_on_while_a_drivers_thread_publishes_a_setting`. It forbids Python to switch threads unasked, so it needs no slow disk.

## Cost

Closing a driver can wait up to 0.5 s for such a thread.
