# One slow link cost whole trains

Models had listed this from the promises' caveat and from seed 313192. A model then traced it with a sweep of simulated halls.

**How it showed.** Where all builders together held fewer trains than a front-end's buffer, one slow link lost whole trains as overload, though the builders were mostly idle.
On real processes, with one builder that had memory for 15 raw trains and one link at half speed, 30 of 120 trains were lost. After the fix, none was.

**Cause.** Trains that waited for the slow module filled the builders' memory. The healthy front-ends' next fragments found no builder, so they too were short of room. The shedding rule took that for an overload of the hall.

**Fix.**

- If trains that wait for one module alone hold about half of a builder's memory, that module's overflow sheds no train, and the builder does not tell the front-ends that the hall is overloaded.
- The slow front-end first drops a fragment that alone holds up a train. It used to drop one that no builder had claimed, which freed no memory.

| Trains lost of 200, simulated | Before | The builder's rule | Both |
|---|---|---|---|
| Module 1 at half speed | 81 | 0 | 0 |
| Module 1 at a tenth | 160 | 35 | 0 |
| Module 0 at a quarter | 127 | 69 | 0 |

The tests are in `tests/sim/straggler_test.cpp`. The cost: in 30 such halls, at most 4 trains of 200 were partial that had been complete.

**Wrong guesses.** That `Fragment::is_waiting` counted fragments whose builder waits for the straggler: `has_all_it_can` already leaves those out. And the front-end's rule alone changed almost nothing.

**Left open.** `test_known_stragglers.py` shows the first and the last.

- A builder with room for only one train has no other from which to see the straggler. With room for two, it sees it only at times.
- Builders that are 90% busy still lose trains, though fewer.
- A fast clock on front-end 0, which chooses the builders, fills their memory with trains that the others have yet to read out. Declining early offers would cost that module in trains that are now complete, and would hobble a builder whose own clock is slow. I did not try it.
