# An EPICS write finished although the record had not output it

A model that had not written the code found this on a real IOC. A write of 500 to an `ao` with `OROC` 10, and to one in simulation mode, finished while the hardware had 10 and 0. Another model saw in the manual that a write to a scanned record finished before its scan.

## Cause

The gateway confirmed a write by `VAL` alone, which is what a record is asked for and not what it has given out.

## Fix

`Record::has_output` is now the one test for a prompt write, a move and a late confirmation. The last two had differed: the end of a move skipped the check for a disabled record.
For base's output records it looks at `SIMM`, and compares `OVAL` with `VAL` if `OROC` is set. A scanned record must have a new timestamp, counted from a moment after the write at which `PACT` was 0. Until then the write is underway.

The first version broke `test_pvs_come_back_though_their_old_connection_stays_silent`: a field that was first needed after an outage tried the connection that its PV had given up. It now begins with its PV's.

## Tests

`tests/system/epics/test_epics_outputs.py`.

## Cost, and what was rejected

Each write takes one or two more reads, and opens channels for them. A write to a scanned record finishes only at its scan. Of several at once to one device, only the last can finish, since a device has one command underway. The others are applied, end as `unknown`, and count as reached after their scans. A record whose timestamp stands still gives `unknown`.
At first a setting waited in the driver for its scan, and then took a move's place. A model that reviewed this saw commands time out behind it, and moves end as `unknown`.
A scan that comes within a millisecond or so of the write may be missed, and the write then waits for the next.
Repeating a write until a passive record has arrived was rejected, since that would defeat its slew limit.
