# A front-end that was cut off blamed overload

**Found by** the simulator, with `--machines --seeds 103210`, and by a model's scripts with a pause in a cut.

| When | Cause | Fix |
|---|---|---|
| The buffer overflowed once more just after a cut | The shed fragment had hardly waited for the cut, though all the others in the buffer had | For a buffer's time after a cut, the oldest fragment counts too |
| It woke from a pause while cut off | It counts as catching up for half of `buffer_s`, and forgot its unanswered offers at each readout of that time | It forgets them once, as it falls behind |
| Likewise, before a cut can be certain | A pause leaves too little of the buffer for that | After an absence, an overdue answer rules out "overload" until a builder answers |

**Still open.** A cut that ends before it is certain, 0.3 s after a pause of 1.5 s, can be followed by one overflow that is called overload. Blaming the cut there would also blame it after a pause beside one dead builder.

**A failed attempt.** Scripts with a cut alone did not repeat the seed, in which old offers stayed open and the newest fragment was shed.

**Cost.** A true overload that begins within a buffer's time of a cut can be called a cut.

**Test.** `AFrontendThatPausesWhileItIsCutOffBlamesNeitherLoadNorABuilder` in `tests/sim/true_reasons_test.cpp`.
