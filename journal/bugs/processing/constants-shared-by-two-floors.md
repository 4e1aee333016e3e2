# Constants lost a copy to a floor of a larger kind

A model that had not written the code found it. A run had a floor of two machines. A later one, for one of two racks, used the same constants, and storage deleted their third copy.

**Cause.** Shared constants got the one floor that ranks highest, and a rack ranks above any number of machines.

**Fix.** For constants the number of losses decides first. The later run starts only if the copies already survive its floor, and otherwise needs a new dark run.

**Test.** `test_constants_keep_their_copies_for_two_machines_when_a_run_for_a_rack_uses_them`.

**Wrong guess.** After another fix the test passed five times in five, and the bug was taken to be gone. That was luck, and the full CI showed it.

**Later.** A repair could still put all three copies in one rack, until layouts met [several aims](../storage/aims-of-two-kinds.md).
