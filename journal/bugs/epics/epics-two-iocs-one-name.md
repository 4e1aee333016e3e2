# Two IOCs whose addresses had one name counted as one

A model that tested the clients found it, with two IOCs on one port whose addresses had one name in `/etc/hosts`.
Only one was probed. With the other frozen for 8 s, its device stayed `ON` and 76 trains stored an old value as known. With the probed one frozen, both went to `ERROR`.

**Cause.** The gateway tells IOCs apart by `ca_host_name`. That is the address only until libca has looked up its name, and no other function gives the address.

**Fix.** The plugin defines `ipAddrToHostName`, libCom's lookup, and finds no name. libCom then keeps the address and port (`ipAddrToA` in its `osiSock.c`). The gateway's own logic is unchanged.

**Test.** `test_epics_names.py`.

## Ideas that were dropped

Both were judged from libca's source, and not built.

- `ca_receive_watchdog_delay` is per connection, but a beacon restarts it as an answer does (`tcpRecvWatchdog.cpp`). A quiet IOC that is not probed would also look frozen.
- The name's buffer belongs to one connection, so its pointer tells two apart. But a scout's new connection could then not be matched with the old one.

## Cost

libca's log lines give addresses, not names.
An IOC with two addresses counts as two, also if they have one name. So if one path is cut, its PVs take the other only once TCP has given up the old connection.
The fix needs a libCom that calls its lookup through the dynamic linker, as Debian's does. One that is linked with `-Bsymbolic-functions` behaves as before, and the test fails.
