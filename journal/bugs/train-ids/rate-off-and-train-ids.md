# A rate that is a little off feigned or hid an offset of train IDs

A model that had not written the code found this, by sending the same streams to 0.3.1 and to the new program.

**How it showed.** 0.3.1 stored the first three streams whole.

- At 1 kHz, 0.5% fast, with frame counters that differ, 2,112 of 8,881 trains lacked a healthy module.
- At 100 Hz, 4% fast, with counters one train apart, up to half did.
- At 10 Hz, 4% fast, with no timing feed, a dead front-end's last report outvoted the other of two modules, and 32 trains were lost.
- On the fake clock at 100 Hz, 4% off, a module whose IDs leapt by one was believed.

**Cause.** Modules are compared by reports of different trains, and the time between those was reckoned at the configured period.

**Fix.** A front-end whose timestamps drift by a quarter of a period within `buffer_s` reports their pace. Such timestamps only bear out a leap that the counters show too.
If the arrivals say one thing at the period and another at that pace, there is no ruling until the reports are closer. With no feed, a difference that such a rate explains refutes nobody.

**Wrong guess.** Withholding timestamps that drift cured the first stream, and left the leap hidden.

**Tests.** `TriggersThatAreOffTheBeatCostNothing` and the two after it, in `tests/unit/frontend/right_frames_test.cpp`.

**Cost.** None measured. Without timestamps no pace is known, so nothing has changed there.
