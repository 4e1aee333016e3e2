# A freed range's ledger was not repaired until the freeing was confirmed

**Found by** a model that reviewed the code.

**How it showed.** With too few storage nodes to confirm a change, a node that came back empty did not get the ledger of a range that had been freed meanwhile.

**Cause.** To keep a pass from removing frames too early, the range got no pass at all.

**Fix.** After 2 s it gets a pass that repairs, and neither removes nor promises anything. Another follows once the order is confirmed.

**Test.** `Archiving.ALedgerIsRepairedWhileItsFreeingCannotBeConfirmed`.

**Cost.** A second pass. The frames are not rebuilt meanwhile, since the archive has them.
