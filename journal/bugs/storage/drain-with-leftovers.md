# A node with frames of a freed run could not be drained

**Found by** a model that reviewed [an earlier fix](../archive/freed-on-an-old-proof.md).

**How it showed.** A node had missed a freeing, and the run had since gone to tape. Its drain never ended.

**Cause.** Nothing proved another copy of its leftovers, and they were in no other node's share.

**Fix.** The leaving node asks for them to be kept, as for any piece. One node of the placement copies them, reads them back and promises, and has them as its own leftovers from then on.

A freed range that moves now gets no homes. Homes for its new nodes had made one node's leftovers pass for the whole range, and the hall then tried for ever to write the archive from them.

**Tests.** `Archiving.ADrainHandsOver…`, and `test_a_drain_hands_over_the_frames_of_a_run_that_has_left_the_archive`.

**Rejected.** To call the node drained and leave the frames on it. They may be the only copy, and its disks are about to go.

**Cost.** The frames take room on the heir.

**What the first fix broke,** as a reviewing model showed. After a move it wanted leftovers on every node, so last copies that were enough were neither served nor archived. Now only a single node's are doubted, and `fetch` tries even those.

**What is left.** The catalog does not keep the arrangement that the frames had. So two nodes' leftovers can still pass for the whole of a range that has moved.

A drain can also gather the leftovers of several nodes on one heir. That stays: a freed range has no homes and gets no new parity, so any heir then has more than the parity makes up for, and only the archive is promised to have those frames.
