# A node held the dark trains of all its modules at once

**Found by** a model that tested with little memory. Another mended a part of it.

**How it showed.** With `storage_memory_gb = 0.005`, a dark run of 200 trains raised a node's peak by 56 MB.

**Cause.** A node began all its modules' constants together, and each holds its dark trains until it ends.

**Fix.** It begins only as many as fit in `storage_memory_gb`, and at least one. The peak rose by 17 MB.

**Test.** `test_a_node_with_little_memory_holds_one_modules_dark_trains_at_a_time`.

**Cost.** A dark run that is large for that memory takes longer to give its constants.

**Left open.** One module's trains are still held whole, since the computation takes them all at once. `test_a_dark_runs_constants_are_computed_within_storage_memory` shows it, now with frames of four times the size, so that it fails every time.
