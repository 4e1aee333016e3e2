# `status` and `reload` took a share for safe that was not

A model found these by acting as an operator, and another model fixed them.

| How it showed | Cause | Fix |
|---|---|---|
| `reload` dropped a dead storage node whose share the others could not rebuild. Without redundancy, that left 80 of 80 trains unreadable | A node counted as needed while a placement named it, which ends when the move is ordered. Runs without redundancy were skipped | It is needed until the moves have settled, and while an unsealed train has a piece on it |
| `status` claimed any machine while a storage node was dead, or back with an empty folder. A second loss left 20 of 80 trains | Placements stay settled meanwhile | Nothing is claimed while a needed node is silent, or has yet to check or refill its share |
| It still did while the empty node answered but was cut off from the hall, as a third model showed | Without a catalog, the node knew of no share to miss | A needed node counts as missing until it is ready |
| It claimed a machine after 0.3.1 had drained all of the second one | Exposure was counted only if the nodes that stay span machines | It is counted if the hall's nodes do |
| It claimed any disk when two of `disks` were one file system | Sharing was judged by folder | The count goes by file system |

Tests: `tests/system/test_missing_shares.py`, and two in `test_exposure.py`. That file's test of open files on one disk now mounts its disks, or it would pass for the wrong reason.

The test of a replaced node failed once with processes paused at random, and the claim was right. A node had stood in for a paused one, so its files alone could refill two others. The test now hides every share.

## Cost

The catalog does not say where a range lay before. So while any sealed range moves, no silent storage node can be dropped, and nothing is claimed if one is silent.
A node that has just started withholds the claim until it has listed its files.

## Open

The claim is about saved trains, so a hall that is stopped or has no run is still judged by its configuration.

Two drained nodes that are off count as absent, and a freed range that has lost two nodes never moves. `test_known_departed_nodes.py` shows both.
The first needs drains in the catalog. The second changes when ranges move, and was not attempted.
