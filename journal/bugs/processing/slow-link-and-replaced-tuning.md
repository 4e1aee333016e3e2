# A slow link still cost whole trains, and a replaced tuning still dropped frames

**The link.** A builder knew a slow module only by the memory that its trains held. With room for one train, or with full links, it never did, and the healthy front-ends shed whole trains.
It now also goes by time: in two trains in a row, one module took over twice as long again as all the others. While most other front-ends are short of room, trains do without that module.
`test_slow_front_end.py` has the two cases that had been expected failures.

**The tuning.** A builder that was cut off just after a `tune` went on with the old one. It notices a lost contact within 0.7 s. So it now keeps all frames while it has none, and a change
gives a second's notice while a run keeps hits. The price is that such a run stores everything during a control outage. A change in two phases would avoid that, but one dead builder would block it. It was not built.
