# Storage tests that failed by chance

| Failure | Cause | How it was shown | Now |
|---|---|---|---|
| Runs stayed refused for lost constants after a new dark run | The replayed frames have photons. If the first dark run met none in a module and the second did, the second was rightly passed over | The run's summary said so. A model of the input gives 21% at any load | The test uses the synthetic source, and the refusal names the dark run that has not taken over |
| The expected failure for repair's speed passed | The bug shows only in most trials | 2 of 32 passed | Six trials in a row must pass |
| A replaced disk stayed empty | It came after `repair_after_s`, when its share had gone to the others | A sleep of 10 s | The test's hall waits for it |
| No file came to a loop device for 60 s | Its image was on the machine's busy disk, so the node shunned it for 2 minutes | It was `slow` in 8 of 20 halls | All disks are in memory, and it was in none of 20 |
| A slow disk was called hung | After a stall, several pieces were one request, behind which the mock held every probe | A stall of 0.6 s, 3 times of 3 | None. Serving requests in turns steadied it, but is a milder fault, and was undone. See known issue 2.62 |

The first looked like a hang, and was first sought in the builders' loading and in stale reports of losses. It was neither.

A worse dark run could also take over once the better one's constants are lost. But light would then become wrong offsets with nobody asked, and `constants use` is there for that.

**Left open.** A very slow disk that serves in order goes back and forth between `hung` and `ok`, and an only copy on it cannot be fetched while it is out. No test has such a disk now.

Once, at a load of about ten for each core, a file of parity outlived the freeing of a run that had been through an outage and had filled its disks. It may have held a second attempt's pieces, which are then kept on purpose. Nine trials with pauses did not show it again.
