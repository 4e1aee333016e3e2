# The death of module 0's front-end cost whole trains if builders had little memory

**Found by** a model that was writing a test for the builders that barely carry the beam.

**Cause.** A full builder waits for a silent front-end for as long as the others' buffers last, counted from when it first asked. But the others offer a train only once they have given module 0 its time to choose. So the wait ended up to `takeover_s` after their buffers were full.

**Fix.** It counts from the train's trigger, but from no more than `takeover_s` before it asked, since its clock may be wrong.

| Trains of memory, at 100 Hz | Most lost of 700 in nine seeds, before | After |
|---|---|---|
| 10 | 11 | 0 |
| 8 | 16 | 0 |
| 7 | 48 | 8 |

**A failed attempt.** With a buffer of 0.5 s, that left a restarted builder's healthy front-ends 30 ms to answer for an old train (`--machines --seeds 404340`). It now never cuts the wait below a lease, so buffers under 1.35 s gain nothing.

**Still open.** With memory for 6, which is the least that a healthy hall needs, 120 to 180 are lost. Such a builder cannot work off the backlog of any wait. Waiting less would cost the module in a short pause, and was not tried.

**Cost.** With full builders, a pause of module 0 costs its module up to `takeover_s` sooner, as one of any other module already did.

**Tests.** `MakesTheDeathOfTheFrontendThatChoosesCostNoWholeTrain`, and the expected failure `ThatBarelyCarriesTheBeamMakesADeadFrontendCostNoWholeTrain`, in `tests/sim/absent_frontend_test.cpp`.
