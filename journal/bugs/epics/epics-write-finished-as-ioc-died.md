# A write to a scanned record finished because its IOC had died

A model that had not written the code found this by killing an IOC within 0.1 s of a write. The command finished, and the value was never output.

`SCAN`, `RTYP` and `OOPT` may be absent, and the gateway took a field that was out of reach for an absent one. So the record passed for a passive one. A field now counts as absent only if it has never answered, and the PV itself still does. Otherwise a write is refused, or ends as `unknown`.

`test_a_write_does_not_finish_if_its_ioc_dies_before_the_scan` kills the IOC at that very moment. If an IOC is replaced by a server that lacks such a field, writes are refused until the device server restarts.
