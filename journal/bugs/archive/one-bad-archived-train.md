# One damaged train in the archive cost a whole file

A model that was testing the operator's tools found it.

**How it showed.** `fetch` of a freed run left out the module's whole file, and `verify` called all trains of the range unreadable.

**Cause.** Both knew only whether a file was sound.

**Fix.** `fetch` leaves out only that train, unless its folder already lists a file of the range, which may be the only copy. `verify` reads a flawed file train by train, with the same function.

**Test.** `test_only_copy.py::test_a_damaged_only_copy_stays_in_its_place_and_costs_no_other_file`, which had expected the whole file to be absent.
