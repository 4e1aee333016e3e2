"""Drains that begin together do not both count on each other's node."""

from concurrent.futures import ThreadPoolExecutor

from trainline_check.rig import faults


def test_two_drains_at_once_leave_a_builder(rig):
    hall = rig.start(rig.spec(builders=2), dark=False)
    builders = hall.spec.nodes("builder")
    for _ in range(10):
        with ThreadPoolExecutor() as pool:
            assert any(list(pool.map(lambda node: hall.cli("drain", node).code, builders)))
        for node in builders:
            hall.cli("drain", node, "--cancel").ok()


def test_two_drains_at_once_do_not_count_on_a_silent_builder(rig):
    hall = rig.start(rig.spec(modules=1, builders=3), dark=False)
    with faults.paused(hall, "builder-2"), ThreadPoolExecutor() as pool:
        drains = list(pool.map(lambda node: hall.cli("drain", node), ["builder-0", "builder-1"]))
    assert [drain.code for drain in drains] != [0, 0]
