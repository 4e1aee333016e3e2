# Recorded arrays left no room to seal

**Found by** a model that tested 0.4.0. A run with two spectrometers filled the disks, and `run wait` said "no room to seal".

**Cause.** Every node stores a range's device values with its ledger, up to 48 MB, and nothing counted them until they were written.

**Fix.** A node keeps room for the values that the catalog holds of its unsealed ranges, and reports its room less that. So tables, repair and the forecast all see it. The forecast adds what the next trains' values take, which is three times their size while the node's copy of the catalog has them too.

**Test.** `test_a_run_with_recorded_arrays_ends_with_room_to_seal`.

**Wrong guess.** The first fix let every array change with every train, without the limit that the catalog sets. A model that reviewed it saw still arrays end a run at 200 Hz with 96% of the disks free (`test_arrays_that_never_change_do_not_end_a_fast_run`).

**Cost.** A run with many arrays can end with up to 300 MB unused on each node. Each storage node adds those values up twice a second.
