# The judge of subscribers took a doubt in `watch` for a change

A model found this as it reviewed the doubt marks. In the device trials two subscribers watch everything, and so the plugins' devices too. If one of their calls stalls for 0.35 s, `watch` prints the state `UNKNOWN`, dated back. The judge called that out of sequence among its server's changes.

It now holds only changes to order and deadline. A first attempt also excused marks of counts. That was needless, as simulated devices are never doubted, and such a mark is still a fault.

`test_subscribers` has the case.
