# "No readable copy" was said of data that was only out of reach

**Found by** a soak on separate machines, which could not explain it ([limping-storage.md](../../limping-storage.md), run 34). A model then got the same words from 0.3.1 with full ports, and with slow readers.

**Cause.** After 12 s of failures, `fetch` and `export` used one sentence, whether the nodes had said that they lack a piece or had said nothing.

**Fix.** They call a piece lost only if every storage node has answered, could look, and has sent all that it listed. Otherwise it "is out of reach", and they name the nodes. This costs nothing.
The two ways to get there are mended in [starved-readers.md](../clients/starved-readers.md) and [full-port.md](../builders/full-port.md). Whether the soak met either is not known.

**Test.** `CallsNothingLostWhileNodesThatMayHaveItAreSilent` in `tests/unit/client/fetch_test.cpp`.
