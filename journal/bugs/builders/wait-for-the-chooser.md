# The death of module 0's front-end costs whole trains if builders have little memory

**Found by** a model that was writing a test for the builders that barely carry the beam. It is still open.

**Cause.** A full builder waits for a silent front-end for as long as the others' buffers last, counted from when it first asked. But the others offer a train only once they have given module 0 its time to choose. So the wait ends up to `takeover_s` after their buffers are full.

**A failed attempt.** The wait was counted from the train's trigger, but from no more than `takeover_s` before the builder asked, since its clock may be wrong.

| Trains of memory, at 100 Hz | Most lost of 700 in nine seeds | With the attempt |
|---|---|---|
| 10 | 11 | 0 |
| 8 | 16 | 0 |
| 7 | 48 | 8 |

With memory for 6, which is the least that a healthy hall needs, 120 to 180 were still lost. Such a builder cannot work off the backlog of any wait.

**Why it was undone.** It made other faults cost modules:

- With a buffer of 0.5 s, it left a restarted builder's healthy front-ends 30 ms to answer for an old train (`--machines --seeds 404340`). A second version never cut the wait below a lease.
- A model that reviewed that version paused front-ends in the simulator, at 100 Hz with a buffer of 2 s and memory for 7 or 10 trains. A pause of 1.85 s of module 0, or of 1.8 s of module 1, made 7 to 20 trains partial. Neither costs anything without the attempt.

**Tests.** In `tests/sim/absent_frontend_test.cpp`, `MakesTheDeathOfTheFrontendThatChoosesCostNoWholeTrain` and `ThatBarelyCarriesTheBeamMakesADeadFrontendCostNoWholeTrain` are expected failures. `WaitsForTheFrontendThatChoosesForNearlyAllOfItsBuffer` guards the pause.
