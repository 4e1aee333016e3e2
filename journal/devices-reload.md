# Adding devices to a running hall

## The problem

A new motor needed a restart of its device server, which interrupts every move there, and of the control nodes, which record it.

## Options

| Option | Result |
|---|---|
| Have `reload` restart the servers whose tables changed | Not built. It is little code, but every table of one device is on the first server, so each addition would stop all of them |
| Add, change and remove devices in place | Not built. A changed driver must be destroyed while it may be blocked or moving, and slots would have to be reused in streams and the history |
| **Only add; report the rest** | Chosen. Slots, streams and the history only grow. A changed table waits for a restart, which the operator times |

Each addition is a claim of its own in the registry, checked as the first was. A claim that meets an older deed is withdrawn and tried
again, not left standing: otherwise it would keep the old server from restarting after the operator had taken the change back.

## Placement

`server = "*"` starts a table's round of the servers at a hash of its name. Dealing tables out in turn would balance better, but then
inserting one would move the others, and settings do not follow a device. The value lives in the existing `server` field, so stored
deeds keep their format.
