# A motor went on to a cancelled target after its stop had finished

A model that had not written the code found this with the real motor record and no fault, in 4 of 36 stops of a motor that was turning round.

## Cause

A `STOP` that meets the record just as it is to set off again makes it done, but leaves `DVAL` other than `LDVL`. The controller's next report then starts that move. The gateway withdrew a kept target only under `SPMG` Stop or Pause.

## Fix

It also does so whenever those two fields differ, looks at `DMOV` again afterwards, and repeats this until the record keeps none. Withdrawing after every stop that ends away from `DVAL` was rejected, since writing `VAL` can move a motor that had only missed its target.

## Test

`test_a_stop_withdraws_a_target_for_which_the_record_was_about_to_set_off`. The imitation's field `POLL` holds the moment open.

## Cost

Two more channels for each motor. The same tester saw a move end as `interrupted` and then go on, after another client had paused and resumed it with `SPMG`. That was not pursued.
