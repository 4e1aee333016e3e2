# A hall took a detector's packets from anybody

A model found it by reading the manual (known issue 2.95).

**How it showed.** Another user of the machine, or any host that reached the port, could send frames and train IDs.

**Cause.** The packets have no credentials, and the intake did not look at their sender.

**Fix.** The intake notes each packet's origin, and the front-end judges it. A detector never fragments, so other machines must send jumbo frames. For a sender on the same machine the kernel names the socket's user, once a second.
A socket that has closed is nobody's, or a stranger would only have to close it.

| Rejected | Why |
|---|---|
| Keep to the first address that sends | A stranger who came first would shut the detector out |
| Only the destination's subnet, as slsDetectorPackage's help asks of `udp_srcip` | That was the first fix. A model that reviewed it saw all packets from a routed address dropped, with no key to let them in |
| The packets' TTL | A sender chooses it |
| A key that lists the addresses | It would leave the default open |

**What no program could do better.** A machine whose jumbo frames reach the port can send the very bytes that the detector would.

**Cost.** An emulator needs jumbo frames, or the subnet of a hall on several machines, or to be on the front-ends' machine as one of the hall's users. A local sender that closes its socket at once is ignored.

**Test.** `test_udp_origins.py`.
