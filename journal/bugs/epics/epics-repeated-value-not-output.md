# EPICS writes finished though `OOPT`, a `dfanout` or a `seq` output nothing

A model that tested the clients found these on a real IOC. [An earlier fix](epics-calcout-and-masked-bits.md) had left them.

| How it showed | Cause | Fix |
|---|---|---|
| With `OOPT` On Change or Transition To Zero, writing the value that a `longout` held finished, and the hardware kept another. A `calcout` did the same | Only the new value was judged | `PVAL` is read before the write, and compared as the record compares it, with a `calcout`'s `MDEL` |
| A `dfanout` that selected only empty links finished | Any `SELN` but 0 passed | One of the selected links must lead somewhere |
| A target in `seq.DO0` finished | It counted as a parameter, but writing it does not process the record | It is unknown |

A write that Transition To Non-zero lets out was unknown, and now finishes.
The tests are the last seven in `test_epics_outputs.py`. One compares the outcome with the hardware for each option and kind of step.

## Cost

A repeated write to such a record is unknown even if the hardware has the value, which the gateway cannot see. `settings restore` does not write a value that is already there.

## A regression, found in review

A `longout` of an older EPICS base has no `OOPT`. The first fix waited 1.5 s for that field before the first write, also after each of the IOC's returns.
A model that reviewed it saw the value reach the hardware after 1.5 s, and after 6 ms without the fix.
The gateway now searches for `UDF` after `OOPT`, and writes once that is found. If the answers came out of order, a change would only be unknown. The reply still takes 1.5 s.
The test is `test_a_write_to_a_longout_of_an_older_base_does_not_wait_for_its_option`.

## What was left alone

A setting in a `seq` is applied once the record holds it, since values are staged there for a later trigger.
A `dfanout` with `SELM` All and no links only holds a value, like an `ao` with no `OUT`, and its writes finish.
