# A photons run whose detector changed its mode or cells

The model that wrote the fixes in [constants-that-do-not-fit.md](constants-that-do-not-fit.md) listed this as their limit.

**How it showed.** Trains were "complete", and every count in them was unknown. `status` said nothing.

**Cause.** Only the start compared the constants with what the detector was sending.

**Fix.** The front-end puts each train to the same check, `why_counts_are_lost`, and warns. If no frame can be counted, the train lacks the module, with the reason.
If some can, it is stored, since refusing it would lose good counts. Its other frames are marked unknown.

**Considered.** Storing such trains raw would lose nothing, but a run's files have one meaning for their values.

**Tests.** `tests/system/test_outdated_constants.py`.

**Cost.** None measured.
