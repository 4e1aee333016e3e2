# A ticket outlived its log-out, and browsers had to trust the authority

A model found both by reading the manual (known issue 2.96).

**How it showed.** After Log out, the printed address logged in again for up to 24 hours. And the manual had browsers import `node.crt`, whose key is on every host and can certify any name.

**Cause.** Tickets are checked by their signature alone. The console made a new certificate at each start, so only the authority was worth trusting.

**Fix.** Each console keeps the ended tickets in its node's folder, and copies the others' lists every second and before it serves. A ticket is known by its claim, since a signature has several spellings, and the claim now has a serial. A live view ends with its ticket's log-out.
The console keeps its certificate, and the manual has browsers accept that alone.

| Rejected | Why |
|---|---|
| The list in etcd | A log-out, or every request, would need a majority, and a motor must stop without one |
| Name constraints in the authority | A replaced host would need new secrets, and existing halls would gain nothing |

**What no program could do better.** A console that is cut off from all that know of a log-out cannot know of it. It could only refuse everybody.

**Cost.** A TLS request each second between each pair of consoles. A console starts up to 2 s later while another's machine is silent.

**Tests.** `test_console_log_out.py`. The certificate is checked with OpenSSL as the client, and not with a browser's store.
