# A jump back went unseen around a front-end's restart

A model found three cases on 0.4.0, testing real halls: a jump that was forgotten if the next trigger was late, one that a restarted front-end did not see, and one that mixed triggers.
All three passed after the redesign. Reading the new code gave three narrower ways, and each showed at once on a real hall: the run went on, the trains with repeated IDs vanished with no ledger entry, and the later ones were appended.

| Way | Cause | Fix | Test in `test_udp_jumps.py` |
|---|---|---|---|
| The only front-end is down during the jump, and back within `buffer_s` | A train whose ID the run has passed may only have been held up, so it was allowed that long | A train that arrives after the process began cannot be one that an earlier process saved. That needs no clock of the hall's | `…though_the_only_front_end_was_down` |
| It finds the jump in the intake's packets before it has the catalog | A jump marked only the runs that were known | It remembers the last train before the jump, and a run that this fits has been left | `…reads_it_before_it_knows_the_run` |
| One of two modules saw the jump, and the other began after it | Once the IDs had passed the old ones, the two were in step, which brought the first back into the run | Only a module that has followed the IDs all along can bring one back (`StepCheck::is_after_jump`) | `test_a_module_that_has_not_seen_a_jump_back…` |

The late trigger has `…though_the_next_trigger_is_late`, which passed before these fixes.

| Rejected | Against |
|---|---|
| A tighter limit on how late an old ID may come | A hold-up or a step of the clocks would end the run |
| The coordinator gives a new module no vote | It depends on a report falling between two trains, and on the control nodes being up |

**Cost.** One more field in an offer. If a module's wrong IDs come right just as all other front-ends restart, the run ends with `train_ids_jumped`.
If the IDs have passed the last saved one before any front-end is back, the jump still looks like a pause: the catalog keeps no counter or timestamp to compare with.
