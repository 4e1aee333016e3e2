# `status` advised to empty folders with the last copies of an open range

**Found by** a model that tested the core, and fixed by another.

**How it showed.** Two of five nodes were written off during a run, and came back. Each was told to take an empty folder. That destroyed 60 saved trains.

**Cause.** [The advice](advice-to-empty-last-copies.md) went by placements alone. A range that is being recorded has none, and its trains lie where their verdicts say.

**Fix.** It counts those too, by the rule that a drain uses.

**Test.** `test_a_written_off_folder_is_to_be_kept_while_it_has_trains_of_an_open_range`.

**Cost.** A single written-off node is also told to keep its folder until that range has settled.
