# An IOC's values of a second ago were stored as known

A model that tested the clients found this with a proxy whose delay rose slowly to 1 s, and a PV of 10 Hz.

## Cause

A change that came within 0.2 s of the last counted as a sign of the present, however old the unanswered probe was.

## Fix

It counts only while the last answered probe was sent within 0.5 s. A tighter bound would doubt a busy IOC, whose probes go out only ten times a second.

## Test

`test_steady_changes_do_not_hide_a_delay_that_builds_up`.

## Found with it, and not fixed

- Two IOCs on one port, whose addresses resolve to one name, count as one, and only one is probed. The gateway has only the name from libca. No fix was tried.
- After an IOC's restart, its PVs are unknown for another 0.1 s. Counting each new connection as an answer would vouch for the values of an old one that is silent.
