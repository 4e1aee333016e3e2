# `salvage` passed saved trains that had lost modules

A model that had not written the code found it. From disks with the catalog but no ledger, 20 complete trains came out with one module of four, as "unconfirmed", with exit 0.

**Cause.** `reckon` counted a train with no verdict as missed only if it had no piece at all.

**Fix.** A train that the catalog had decided, and that has neither a verdict nor all modules, is a loss.

**Test.** `test_saved_modules_are_missed_without_their_ledger_too`.

**Cost.** A train that was partial from the start also gives exit 1 if its ledger is missing, since nothing can tell the two apart.
