# A flipped bit in the builders' cache gave wrong pixels in complete trains

**Found by** a model that tested as a user. Another model fixed it.

**How it showed.** A bit of a file in `data_dir/.cache` changed after a builder had loaded it. Later runs stored wrong values, and `verify` passed.

**Cause.** The file was mapped, and checked only then. The kernel may drop such pages and read them again, and a write to the file shows at once.

**Fix.** A builder copies the file into sealed memory, and checks that. It notes the descriptor beside the file, and the host's other builders map the same memory, and check it too.

**Tests.** `StayAsTheyWereCheckedThoughTheirFileChanges`, and `AreInMemoryOnceForAllThatUseThem`.

**Rejected.** A copy for each builder, which takes gigabytes each for a large detector. `mlock` is limited to 8 MB by default, and does not stop a write.

**Cost.** The kernel can no longer reclaim that memory, except to swap. Builders that cannot open each other's `/proc/PID/fd` have a copy each.

**What the first fix broke,** as a reviewing model showed. Builders that loaded at one instant each kept a copy: 40 of them had up to 20 copies of 16 modules, and 16 threads up to 14 of one.
They now take turns by a lock on the file, and wait at most 2 s for it (`AreInMemoryOnceThoughAllLoadThemTogether`). That test still failed at first, since an old note could name the very descriptor that the new copy got.
