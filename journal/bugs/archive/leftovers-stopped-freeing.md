# Leftovers that the archive lacked stopped the freeing of their run

**Found by** a model that tested as an operator, and fixed by another.

**How it showed.** A node missed the freeing of a long run's first ranges, and their files then left the archive. No later range was freed, and the run ended as `storage_full`.

**Cause.** Each node gets one range of a run at a time, the lowest. A range with such leftovers fails for ever.

**Fix.** Ranges that make room go first, and those with leftovers take turns at random.

**Test.** `test_leftovers_that_the_archive_lacks_hold_up_no_other_range`.

**Cost.** After each such failure, that exporter rests from the run's freeing for 1 to 30 s.
