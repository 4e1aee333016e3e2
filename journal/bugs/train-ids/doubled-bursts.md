# Bursts of twice the length, stored as two trains

The model that wrote the fix in [bursts-without-ids.md](bursts-without-ids.md) listed this as its limit.

**How it showed.** A sender with neither IDs nor timestamps went over to twice the frames, and each trigger became two "complete" trains.

**Cause.** Frames that went on past a train's end with no rest were always taken for trains that catch up after a hold-up.

**Fix.** Packets are never early. Such a clump is one burst if it comes on the beat after eight others, since nothing is then under way.
Otherwise it is one if the next is as long and a period later, and the third does not show that two hold-ups have been caught up.

**Wrong guess.** Two equal clumps a period apart seemed proof enough. Seed 149 of the stalling sender made them with stalls of 404 and 90 ms.

**What cannot be told.** One such burst just after a pause or an unsteady stretch is the same, packet for packet, as two trains of which the first was held up. It is stored as two trains.

**Test.** `WithNeitherIdsNorTimestampsBurstsOfSeveralTrainsAreNeverStored`.

**Cost.** Of 10,000 senders that each stall about 16 times, four now lose a few trains. One did before.
