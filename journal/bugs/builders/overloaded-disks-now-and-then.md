# Overloaded disks now and then saved far less than they can

**Found by** a model, as it ran the script of an earlier bug again before 0.6.0. It stayed open, as known issue 2.127, until it failed CI.

**How it showed.** Two modules, two builders, and three storage nodes whose disks write two thirds of what they need. Of 35 runs of 80 trains, 23 took 12.4 s and 11 took 18 s. Longer runs could crawl, with nodes called `stalled`.

**Cause.** Each write of a file took all the pieces that waited for it. In an overload by half, each write was therefore half as long again as the last: 0.4, 0.6, 1.0, 1.6, 2.4, 3.6 s. Nothing is acknowledged during a write, and the nodes' writes are out of phase. So builders saw one node lag, and parked its pieces on the others, although it had begun to write them. After 3 s the node called itself stalled, and the table gave its modules to disks that were just as busy.

**Fix.** Two changes. The simulated hall is that of `Delays.OverloadedDisksWasteLittle`, in which four nodes each write several files at once, and need 25 s.

| Change | Real processes, 80 trains | Simulator, 100 trains |
|---|---|---|
| None | 12.4 to 18.2 s | Not run |
| A write may take only a little longer than the file's quickest (`WriteLimit`) | 12.4 s in 30 of 30 | One seed took 102 s, and wrote 2,268 pieces for 600 |
| And it grows at most twofold while its cost is unknown; and a write's wait for earlier writes is no hang | | 24.5 to 28.0 s in five seeds. The same seed wrote 608 pieces |

**Wrong guesses.**
- The script had passed once before, which was taken to show that the earlier bug was gone.
- I first let a write grow eightfold while more bytes had cost no more time, for disks with slow fsyncs. But a single piece that waits behind other files' writes looks just like a slow fsync. The real test has one file on each node, and passed. Only the simulator showed it.

**The price.** A disk whose every fsync takes a second reaches large writes after five of them, and not after one.
