# A geometry's line had no effect

A tester appended `coffset = 0.05` to a CrystFEL file, or misspelt it, and the panel stayed where it was. The reader looked up the keys that it wanted, and never at the rest.

It now keeps account of lines. An unknown key, a default that no panel inherits, and a second value for a panel's key are refused by line. So are `rail_direction` and `clen_for_centering`, which move panels.
Keys that place nothing are passed over by a list, which was checked against CrystFEL's `libcrystfel/src/datatemplate.c`. A note in the place of a refusal would be lost on a console's user, and a run keeps its geometry for good.

The tests are in `tests/unit/config/geometry_file_test.cpp`.
