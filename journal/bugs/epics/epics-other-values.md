# EPICS writes that became other values

A model that was testing wrote the label "3" to a menu of gains 1, 2, 4 and 8, and the IOC took it as an index and output 8. States that did not exist were
applied, an integer of over 53 bits was rounded, a text passed the limits of a numeric PV, and a blank became 0. A write to a scanned record in closed loop
succeeded, and was never output.

The gateway checked only numbers, and only against Channel Access's type and limits. It now reads an enumeration's labels in place of its limits, asks `bo` and
`mbbo` records for their states, and looks at `OMSL` as it does at `SDIS`. The first write of an `mbbo`'s state by number connects to up to three more fields.

A motor's `state` was also recorded as known for 1.5 s after its IOC had frozen. It now depends on the IOC's last answer, like the other properties.

A value also wrapped round in unsigned fields other than `VAL`, which Channel Access shows as wider types. Reading the control limits of every such field of EPICS base's
records showed that most give their type's range there. The gateway has a table of the others. A record type from elsewhere that gives no limits can still wrap a value,
and the write then ends as `unknown`.

A record in simulation mode takes writes, which is what that mode is for.

**No fix is possible** for the first state beyond an `mbbo`'s table, if that has no labels and no raw value 0. A raw value that the database
leaves out is 0, so the tables 1, 2, 4 and 1, 2, 4, 0 give records that agree in every field. Refusing state 3 was tried, and turned away the second table's real state
([device-fixes-that-refused.md](../devices/device-fixes-that-refused.md)). 0.3.1 accepts it too.

Tests: `tests/system/test_epics_other_values.py`, and `test_a_frozen_motors_state_is_not_known_to_be_on`. The first showed that an `mbbo` with no states wraps -1 too.
