"""Open bugs after two storage nodes have left. The README lists them."""

import pytest
from test_export import MB, await_freed, resize_disks, with_archive
from test_known_gaps_catalog import happens, record, tiny
from test_maintenance import stop
from test_membership import add
from test_survival import recorded

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until


@pytest.mark.xfail(reason="the catalog does not know of drains, so such nodes count as absent")
def test_two_drained_nodes_that_are_off_cost_no_run_numbers(rig):
    hall = rig.start(tiny(rig, storage=5), dark=False)
    drained = ("storage-1", "storage-2")
    for node in drained:
        hall.cli("drain", node).ok()
        stop(hall, node)
    last = record(hall)
    others = [node for node in hall.spec.nodes() if node not in drained]
    faults.kill(hall, *others)
    hall.revive(*others)
    assert record(hall) == last + 1


@pytest.mark.xfail(reason="a range that has lost two nodes never moves, even if it is freed")
def test_a_node_is_drained_of_a_freed_run_after_two_others_have_died(rig):
    hall, _ = with_archive(rig, 200 * MB)
    run = recorded(hall, 300)
    resize_disks(hall, 70 * MB)
    await_freed(hall, run, sum(row.saved for row in run.history.ledger))
    add(rig, hall, "storage")
    sleep_until(faults.kill(hall, "storage-2", "storage-3") + 15)  # Past repair_after_s.
    faults.kill(hall, "storage-1")
    (hall.folders["storage-1"] / "drain").touch()  # The command would never return.
    hall.revive("storage-1")
    assert happens(lambda: hall.cli.status()["storage-1"].get("drained"), 10)
