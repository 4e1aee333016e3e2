# Bursts with little rest between them were lost

A model that had not written the code found this, by sending the same streams to 0.3.1 and to the new program. It came with [bursts-without-ids.md](bursts-without-ids.md) and [doubled-bursts.md](doubled-bursts.md).

**How it showed.** With no timing feed, two triggers under 0.3 periods apart were taken for one burst of twice the length. With no timestamps, so were the trains with which a steady delay ended.

**Cause.** A rest had to be longer than the gap between evenly spread frames. And eight bursts on the beat were taken as proof that none was under way, although all eight can be equally late.

**Fix.** With timestamps, a gap at a train's end is also a rest if it is over four times the longest gap within that train.
With none, the cutter keeps count of up to 0.7 s by which the bursts have fallen behind. A clump that only makes up for that is judged by the bursts after it, like one after a pause.

**What cannot be told.** With no timestamps, a trigger that comes nearly a period early in a steady stream is the same, packet for packet, as one burst of twice the length. It is not stored.

**Tests.** `WithNoFeedTriggersThatComeCloseTogetherAreKept` and the two after it, in `tests/unit/frontend/right_frames_test.cpp`.

**A fault of the first fix.** Any earlier pause from half a period to 0.7 s let a long burst pass as two trains. Another model, which tested the fix, narrowed that:
the burst after the clump must be back on the beat from before the delay. `ALongBurstIsNotTakenForTheEndOfADelayOfAnotherLength` shows it.
Of 10,000 senders that stall for 50 to 700 ms, the same ones lose trains as before both changes.

**Cost.** With no timestamps, a single burst of twice the length is stored as two trains if the stream had fallen about one period behind, however long before.
A steady delay that ends only in part, and by whole periods, costs the trains of that clump.
