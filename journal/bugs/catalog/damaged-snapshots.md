# A damaged snapshot could end the process that read it

CI's fuzzer found this: `fuzz_catalog` died once, and kept neither its input nor its stack. A model then hunted for the cause, so it is not known which of these CI hit.

| How it showed | Cause | Fix |
|---|---|---|
| `back()` of an empty vector, 4 times in about 90 minutes of fuzzing | A `TLCAT003` geometry was upgraded before its run's shape was checked. A module of no columns has no chips | The old format's reader refuses a side that no release allowed |
| "no group has more pieces than there is parity" | Near the highest train ID, the sum that rotates over nodes wrapped, and skipped one | It takes the remainder first. Other IDs keep their layouts |
| `map::at` threw, or a null run was used | A run that was both deleted and undecided counted as open, and was then erased | A deleted run is never open |
| "a train stays closed" | After a skip to the highest run number, the next run was number 0 | That start is refused |
| By the code: a write past `missing_by_module` | A verdict's pieces were not counted against the run's modules | Such a snapshot is refused |

No hall writes such a snapshot. Test: `tests/unit/catalog/damage_test.cpp`.

**What failed.** Sixteen fuzzers, each from the seeds alone for five times CI's 30 s, found nothing. Their joined corpus found the first two.
The next two needed a throwaway driver that changes one field of a command or of the catalog at a time.

**Wrong guess.** An empty list of tunings looked like a cause, but it is how every hall begins.

**Cost.** None. CI's summary now quotes a fuzzer's failed assertion and its stack.
