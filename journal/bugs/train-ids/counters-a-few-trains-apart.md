# A healthy module was left out because its frame counter differed

A model that had not written the code found this with triggers that jittered.

**How it showed.** Trains lacked a module whose counter was one train from the others', as having "other train IDs". 0.3.1 stored them whole.

**Cause.** Only the arrivals tell such a module from one whose IDs are off. Two modules' reports are of different trains, so a shift of all arrivals between them looks like a shift of one module.

**Fix.** The judge remembers which modules have been right for 0.4 s, with the same difference between counter and ID. If a refutation is only by as much as two such modules' counters differ,
it is withheld until the other has reported for another 0.4 s. A leap of the IDs changes that difference, so it is refuted as promptly as before.

**Rejected.** Never refuting such a module again would keep one whose wrong IDs a delay had hidden at first.

**Test.** `JitterDoesNotRefuteAModuleWhoseCounterDiffersByAFewTrains`.

**Cost.** Wrong IDs that a delay of the same size has hidden are stored for about half a second more after that delay ends.
