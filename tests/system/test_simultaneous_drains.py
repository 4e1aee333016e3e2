"""Drains that begin together do not both count on each other's node."""

from concurrent.futures import ThreadPoolExecutor


def test_two_drains_at_once_leave_a_builder(rig):
    hall = rig.start(rig.spec(builders=2), dark=False)
    builders = hall.spec.nodes("builder")
    for _ in range(10):
        with ThreadPoolExecutor() as pool:
            assert any(list(pool.map(lambda node: hall.cli("drain", node).code, builders)))
        for node in builders:
            hall.cli("drain", node, "--cancel").ok()
