# Constants counted on nodes that had died behind a cut

**Found by** the simulator (`--blocks --outages`, seed 125), and traced by a model. It needs no blocks.

**How it showed.** Storage was cut off from the control nodes for 1.7 s, and two storage nodes lost power meanwhile. Just after the cut had healed, a train was saved while its constants had one copy.

**Cause.** A node counted as up for a second after its last report had *arrived*. The links had outlived the cut, and then delivered the reports that the dead nodes had made before.

**Fix.** The gate on verdicts goes by when a report was *made*. It tells that from the report's uptime, so a wrong clock does not matter (`control/runs/report_age.h`).

**Rejected.** To wait for a second report after a silence: a cut of under a second is no silence, and still doubles the time for which a dead node counts. To change who counts as up everywhere: that view is meant only to keep work moving.

**Cost.** If a node's clock has stood still, as in a suspended machine, its copies count again after 0.6 s.

**Left open.** A report counts as new if it is the first that a control node hears from that start of the node, or if reports have been evenly late for half a second.

**Tests.** `SpareConstants.OnNodesThatDiedBehindACutDoNotCount` failed for each of its five seeds without the fix. `ReportAge.*`.
