# Two slips in judging a packet's origin

Models found both, in reviewing [the guard](../launch-and-security/packets-from-anywhere.md) (known issues 2.114 and 3.75).

| How it showed | Cause | Fix |
|---|---|---|
| A short acquisition of the emulator was ignored | It closed its socket before the intake had asked whose that was | It waits until the front-ends on its machine have read its packets, for up to 10 s |
| A small datagram from any machine had the detector blamed for its size | Every datagram that was not fragmented counted as a jumbo frame | One that fits an ordinary frame is a stranger's, and `status` names its sender |

**What no program can tell.** The kernel keeps no owner for a datagram whose socket has closed. So another program that closes its socket before its first packet is read is still ignored, with a warning. Taking its packets would let in any user of the machine.

**Cost.** The emulator ends 20 ms later.

**Tests.** The last two in `test_udp_origins.py`.
