# A file that could not be opened was never replaced

**Found by** a model that made `open` fail for single files on real processes.

**How it showed.** The run was still without redundancy after 70 s, and the nodes kept stalling. With two storage nodes, a start was refused.

**Cause.** One file's error failed the listing of its whole range, and counted against the disk. So repair never began.

**Fix.** The rule for [bad sectors](read-errors.md) now covers files. One that fails to open again after the disk has read another is listed with no pieces, and repair rebuilds it.

The error may pass, and the file may be the only copy. So it keeps a name that the node looks under until its successor is sealed, and is then set aside, not removed. A broken open file takes the `.sealed` name to make way, and is merged back if it opens again.
Readers are told that its trains are out of reach. The coordinator is still told that the listing failed, so that it calls no train lost for this.

**Tests.** `tests/system/test_broken_files.py`. The errors come from a preloaded library, not from a damaged file system.

**Rejected.** Setting the file aside at the first error is simpler, but would hide an only copy for good.

**Cost.** The broken file keeps its room until somebody removes it. If it cannot be renamed either, its pieces are rebuilt beside it, but `verify` and `status` name it until the file system has been mended.
