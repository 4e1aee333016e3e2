"""Storage nodes that were drained do not count as absent."""

from catalog.small_halls import record, tiny

from membership.test_maintenance import stop
from trainline_check.rig import faults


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
