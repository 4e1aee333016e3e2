# A source could take the name of a module's decisions

**Found by** a model that tested the clients, and fixed by another.

**How it showed.** With a source `DETECTOR/KEEP/0CH0:output`, EXtra-data refused a run that kept spots.

**Cause.** The run's files have a source of that name too, and only `/DET/` was reserved.

**Fix.** A start that would write both is refused. Other runs with such a source still work, and the catalog's rule is unchanged, so stored logs replay as before.

**Test.** `test_a_source_cannot_make_a_run_that_keeps_spots_unreadable`.
