# A full storage port refused the builders that queued at it

A model found it in the simulator, while it wrote a scenario for known issue 3.5.

**How it showed.** The ports of four storage nodes turned so slow that the beam needed four times what they carried. With 24 builders, the hall saved 35% of its capacity, and lost trains that came 3 s after the overload.
Most pieces were pulled two or three times.

**Cause.** A storage node's estimate of its port's speed falls slowly, so it grants more than the port passes in 5 s. It then refused the pieces of each builder that had sent nothing for 5 s, though that builder's bytes were only queued behind the others'.
They still came, and were thrown away. [An earlier fix](queued-pieces-refused.md) covered only pieces that queue behind their own builder's.

**Fix.** While a builder waits for a grant, or bytes that were granted before its own are still due, any builder's bytes count as its progress. The hall now saves 75% and 77% under two seeds, and loses nothing after the overload.

**Attempt at the rest.** One long sample sets the estimate at once, as it does on builders. That gave 88% under both seeds.
But slow builders then starve storage: with 24 overloaded builders, one of two seeds fell from 67% to 59%. It was not kept, and 3.5 stays open.

**Test.** `HeavyOverload.OfStoragePortsWastesLittle` needs 60%, and is an expected failure for 90%.

**Cost.** A builder that stops while it is in line at a full port holds its pieces' memory until its turn has come, and for a minute at most.
