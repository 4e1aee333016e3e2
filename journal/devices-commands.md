# Device commands

## The problem

A command travels through two brokers and is repeated, and a paused broker may release a copy much later. It must be applied at most
once and never after its deadline, and "not applied" must be true. The client's and the server's clocks may differ by any amount.

## Deadlines

| Option | Result |
|---|---|
| A wall-clock deadline | A server whose clock is behind accepts late commands |
| A time to live, counted from arrival | Does not count the time in a paused broker, which is the case that matters |
| **A deadline in the server's uptime**, from a stamp that the client has had lately | Chosen. The stamp was made before it arrived, so the server's deadline can only be early. 0.2% is taken off for drift |

The cost is one more round trip for a client with no stamp under 2 s old, which is every shell command. That has a benefit: if the
server does not answer, the command was never sent, and the client can say "refused" instead of "unknown".

## At most once

The server remembers commands in memory. Keeping them on disk would put an fsync before every driver call, and still could not tell
whether the hardware acted just before a crash. Instead a command names one incarnation. A later one answers "unknown", unless its
uptime shows that it began before the command was first sent; then the client sends it again.

A refusal is remembered like a success, or a second copy could be applied after it. For the same reason a copy that is too old to be
remembered gets silence, not "expired": it may have been applied.

`tests/device_sim/commands_test.cpp` checks all this over a seeded network that loses and holds messages, with restarts, pauses and drift.

## Settings

A round trip has 3 ms, and an fdatasync beside a recording took 56 to 154 ms at p99 in earlier trials. So a setting is committed to
SQLite's log before the reply, which survives a crash of the process, and synced within a second by another thread. A power cut can
lose that second. One commit in a few thousand checkpoints the log and does wait for the disk, and so do that server's other commands.

The simulated motor first stored its position four times a second, so a crash would have set it back by up to a quarter of a second's
travel, which looks like a move. It now stores every step.

## Two servers, one device

A lease in etcd would be airtight only with fencing in the hardware, and would stop all devices whenever etcd had no quorum. A folder
lock covers a second start of one server, and claims through the brokers cover a changed configuration. Two servers that cannot hear
each other are not covered, although each command still names only one of them.

## Blocked drivers

A thread for each of 100,000 devices is too many, and a fixed pool stops once that many drivers block. The executor starts with two
threads, and adds more only when every one has been in the same job for a millisecond while others wait.
