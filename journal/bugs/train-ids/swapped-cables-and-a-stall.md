# Swapped cables and a stall ended a run

A model that had not written the code found this, by stalling the sender and the nodes under the test of swapped cables.

**How it showed.** Twice in a few dozen runs, one ended as `train_ids_jumped`, although no ID had jumped.

**Cause.** After a stall, a module's two ports are read in turns. Each turn of another module's packets counted as trains of its own, so the IDs seemed to go back.
That this is what ended those two runs is inferred, not traced.

**Fix.** Such packets do not give an ID again that a train has had within `buffer_s`.

**Test.** `tests/unit/frontend/wrong_cables_test.cpp`.

**Cost.** None measured.
