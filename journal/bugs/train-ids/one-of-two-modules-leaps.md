# Wrong IDs of one of two modules cost a source its trains

**Found by** a model that tested 0.5.0.

**Cause.** The hall's newest train was the median of the modules', and of two it was the higher. When a module's wrong IDs ended, programs saw all IDs step back, and doubted each later train of the run.

**Fix.** If the modules are evenly split, the newest train is that of the half whose IDs have not just leapt.

**Test.** `test_a_few_wrong_ids_of_one_module_cost_a_source_nothing`.

**Wrong guess.** The lower median only moves the bug to IDs that are too low.

**Cost.** None.

**A hole in the fix** (known issue 2.100). "Just leapt" meant fewer landmarks, and after 2 s both have eight. A small offset was covered because builders found it out of step, but one of 300 for 4.5 s cost the source its trains. A module now also reports its first landmark since it began anew, and the half with the older one is followed. The same test has that case.
