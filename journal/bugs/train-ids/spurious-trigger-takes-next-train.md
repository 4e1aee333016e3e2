# A spurious trigger took the next train

A model found this on 0.4.0, testing real halls: one module took a spurious trigger when the feed had already given it the next ID. Its frame was stored, and the real one thrown away as a repeat.

The builder's proof of step had since mended that case. But it compares modules, so the fault remained for a sole module, and for a spurious trigger on the line that all share.

**Cause.** `IdOrder` believed the ID that was due, however early it came.

**Fix.** In a steady stream, a train that is early by its timestamp waits for the next. If that has the same ID and is on the beat, it is the real one.
At a low rate the sorter had closed the spurious burst, and dropped the real one as its surplus. It now passes on a burst that is nearer to the beat.
A first try read that surplus from the next train's counter, which came only after the wait was over.

**Test.** `ASpuriousTriggerOfAllModulesDoesNotTakeTheNextTrain`.

**Cost.** The first train of a faster rate is handed on one train later. Triggers that jitter by over a 64th of their spacing have no beat to go by, and the first burst is then believed as before. So it is if the real one comes after the wait for an unconfirmed ID, which takes several modules and under about 1 Hz.
