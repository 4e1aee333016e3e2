# Too few frames of a freed range passed for all

**Found by** a model that reviewed [an earlier fix](drain-with-leftovers.md), and fixed by another.

**How it showed.** A freed range moved from four nodes to the two that had frames of it, and the run went to tape. It was then called not archived, and the hall kept trying to write it.

**Cause.** The catalog knows only which nodes have leftovers, and took all of the present nodes for all of the frames.

**Fix.** Before an exporter calls the archive's files missing, it has the nodes list their pieces. Unless those give every train, it leaves the run as it is, and `status` says why the frames stay.

**Rejected.** To keep the old arrangement in the catalog. Drains hand leftovers to other nodes, so frames that are enough would have been doubted.

**Test.** `test_too_few_frames_change_nothing_though_the_range_has_moved_to_just_their_nodes`.

**Cost.** One listing for each try.
