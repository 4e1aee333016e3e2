# `history` gave earlier changes wrong train IDs

A model that had not written the code found this on real processes. After a detector's IDs had jumped, a change from an earlier run was labelled with an ID that was counted back from the present ones.

One map from times to IDs, chosen by the start of the span, labelled every line. Each line now goes by the run that it falls in. Outside the runs it is counted from the nearest run or the newest train, which is an estimate, since nothing records a jump there.

`test_a_change_keeps_its_train_id_in_the_history_after_a_jump` shows it. `history` now reads the ledger of each run in which it lists a change.
