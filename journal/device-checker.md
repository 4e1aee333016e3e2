# Checking the device promise from outside

The device tests each held one case. Nothing compared a whole history of what clients sent and heard with what drivers applied.

## Choices

- **Each command sets a value that no other has.** The value then names the command in the client's record, the applied log and every
  subscriber's output, so subscribers are a second witness beside the server's own log.
- **Long-lived Python clients as well as the shell.** A shell command must first hear from its server, so during a fault it is refused
  before it is sent. Only a client that already knows the server leaves commands in a paused socket, to arrive after their deadline.
- **Subscribers are judged afterwards.** A small process stamps each read of each `watch`. Judging 280,000 lines a second as they came
  would have measured the judge.
- **A fault excuses only its own server or client.** One broker's fault excuses nobody. Order, duplicates and gaps are never excused.

## Does it find faults?

Besides the doctored records, five faults were put in the system, one at a time. The small profile failed on each.

| Fault | Violations |
|---|---|
| The server ignores deadlines | 44 |
| One applied command in 100 is answered as refused | 222 |
| The client keeps the changes that it already has | 175,571 |
| The client announces no gap | 537 |
| Clients use one broker instead of two | 6 (updates just over 500 ms late) |

## What went wrong

Three of the first four runs at full size failed, at loads of 177 to 289 on 32 shared cores. Updates were up to 1.9 s late, and one
subscriber of 100,000 devices marked a healthy server stale while it subscribed. All 200 processes of the subscribers were in the
test's session, and Linux shares the processor by session, so together they had the share of one node. With a session each, and the
same limits, every run passed, and the latest update took 162 ms. The load had also fallen, to between 79 and 137, so the two causes
were not told apart.

The judge had one mistake of its own: it expected a command to succeed although its client was paused past the deadline.
