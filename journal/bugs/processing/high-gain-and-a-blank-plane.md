# `--high-gain` was ignored for a file with a blank fourth plane

**Found by** a model, reading `import_file.cpp`. Another reproduced it.

**How it showed.** Pedestals of high gain, in three planes with an empty fourth, replaced those of normal gain.

**Cause.** The option counted only for a file of exactly three planes.

**Fix.** It counts for any file with no values of high gain in further planes.

**Test.** `test_three_planes_and_a_blank_one_can_be_imported_for_high_gain`.
