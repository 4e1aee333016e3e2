# An empty node got the open range back only when that was sealed

**Found by** a model, with [the false claim](empty-node-counted-for-unsettled-ranges.md) that it had caused.

**How it showed.** A node returned with an empty disk during a run. The open range's saved trains stayed unprotected until it ended, which with long files or single shots can take hours.

**Cause.** Repair works from a placement, and an open range has none.

**Fix.** `OpenRefill` rebuilds the pieces that the verdicts give the node, at the pace of other repair. A new listing then ends the doubt, or leads to another attempt.

**Tests.** The two in `test_unsettled_shares.py` that destroy a second node as soon as `status` claims that it can be spared, with the range still open.

**Cost.** That traffic comes sooner. While a node stays away, the others still take its share of the open range only at the seal.
