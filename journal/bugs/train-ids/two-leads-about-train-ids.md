# Two leads about train IDs

A model noted both on 0.4.0. Another ran them on real halls of two modules at 10 Hz, and changed no code.

| Lead | Tried | Result |
|---|---|---|
| IDs jump back while the coordinator pauses, and later trains are stored in the old run | Jumps of 3, 8 and 50, as the pause began and 0.8 s into it | Not reproduced. All six runs ended before the jump. `test_a_jump_back_ends_the_run_though_the_coordinator_pauses` keeps one |
| All modules get wrong IDs for 2 to 5 trains | Offsets of −2, 3 and 30, for 2 and for 5 trains | With −2 the run ended before them. With 3 and 30 those trains were stored under the IDs that they came with, and the run ended with `train_ids_jumped` as the right IDs returned. No train mixed triggers |

The second is no bug that a program could mend. Those packets are the ones of a timing system that skips IDs and later jumps back, and the trains after a skip must be stored. The promises name this limit: a wrong ID goes unseen if another train or module bears it out.
