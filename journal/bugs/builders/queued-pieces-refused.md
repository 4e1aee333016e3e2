# Storage links that turned slow wasted half their bytes

A model that had not written the code found it, with real processes on shaped links.

**How it showed.** All four storage links went from unlimited to 1.5 MB/s, two thirds of the beam. They stayed full, but only half of what they carried was saved.
At four times overload it was 17%, and one run saved 21 trains in 140 s. Links that were slow from the start, or had 6 MB/s, were fine. Release 0.3.1 does the same.

**Cause.** A storage node refused any builder's piece that had stood still for 5 s, also one that was only queueing behind that builder's others.
Bytes that it had granted still came, and were thrown away.

**Wrong guess.** That a short queue's lost packets did it. A queue of 4 MB, with no loss, changed nothing.

**Fix.** A piece that has bytes to come waits while its builder's bytes keep arriving, for up to a minute. The two cases now save 97% and 72%.
Why the second is not higher was not examined.

**Test.** `StoragesReceiver` in `tests/unit/protocol/piece_receiver_test.cpp`.

**Cost.** A builder on a slow link holds its queued pieces' memory on a storage node for longer.
