# Salvage left out the ledger of a source that sent nothing

A model that was testing the operator's tools found it.

**How it showed.** `fetch` wrote that file, and `salvage` did not.

**Cause.** Salvage wrote nothing of a run or track whose trains were all lost.

**Fix.** It writes such a track, if all its verdicts are known.

**Test.** `test_source_faults.py::test_salvage_writes_the_ledger_of_a_source_that_sent_nothing`.
