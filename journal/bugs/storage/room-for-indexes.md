# An empty disk was called full

**Found by** a model that tested 0.3.1 on real processes. With 2,700 frames a train and `trains_per_file = 16384`, an empty disk of 2 GB had "0 GB for trains".

**Cause.** Room for indexes was set aside by the configured `trains_per_file`, 7 GB here, although a run lowers that to under 300.

**Fix.** Both use one limit, `catalog/range_size.h`. It costs nothing.

**Test.** `tests/unit/storage/room_test.cpp`.
