# A power cut ended open streams for good

A model that was testing release 0.5.0 found it (known issue 2.102).

**How it showed.** After a power cut that took the control nodes' disks, an open stream raised `Failed` at every call.

**Cause.** A stream uses a command's session, which ends when the catalog loses a change that it has seen. That is right for a command, whose answer may rest on the change. A stream sees each verdict before it is confirmed, so nearly every such cut ended it.

**Fix.** A stream goes on, and loads its constants again, as a builder does. It still ends if the catalog is another hall's.

**Test.** `tests/system/live/test_stream_after_power_cut.py`.

**Cost.** None.
