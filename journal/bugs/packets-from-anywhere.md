# A hall took a detector's packets from anybody

A model found it by reading the manual (known issue 2.95).

**How it showed.** Another user of the machine, or any host that reached the port, could send frames and train IDs.

**Cause.** The packets have no credentials, and the intake did not look at their sender.

**Fix.** The intake notes each packet's origin, and the front-end judges it. slsDetectorPackage's help for `udp_srcip` says that it must be in the destination's subnet, and a detector never fragments. For a sender on the same machine the kernel names the socket's user, once a second.
A socket that has closed is nobody's, or a stranger would only have to close it.

| Rejected | Why |
|---|---|
| Keep to the first address that sends | A stranger who came first would shut the detector out |
| The packets' TTL | A sender chooses it |
| A key that lists the addresses | It would leave the default open |

**What no program could do better.** A machine in the detector's subnet can send the very bytes that the detector would.

**Cost.** An emulator must be in the front-ends' subnet, or on their machine as one of the hall's users. A local sender that closes its socket at once is ignored.

**Test.** `test_udp_origins.py`.
