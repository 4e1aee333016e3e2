# The promise about a slow front-end had no bound

**Found by** an audit of the promises. The manual had come to say that a slow link also costs its module in the trains "that the builders have no time to wait for", which no test can check.

**What was measured.** Four simulated modules, builders that are 75% busy, a buffer of 2 s, and 300 trains, with the builders' code of 0.6.0. One front-end's link needs 1.3, 2 or 5 periods for a fragment. Each row is six halls.

| A train takes of a builder's link | Most trains lost | Least share of what the link can carry that is complete |
|---|---|---|
| 0.075 s | 0 | 106%, with what the buffer held at the end |
| 0.23 s | 0 | 97% |
| 0.6 s | 0 | 96% |
| 0.9 s | 1 | 93% |
| 1.8 s | 230 | 88% |

**The bound.** So the first wording, which asked only for 25% to spare, was too strong as well. The promise now also asks that a train enters a builder in a third of the time that the buffer lasts. `slow_frontend_test.cpp` holds it.
