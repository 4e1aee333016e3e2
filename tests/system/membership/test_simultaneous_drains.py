"""Drains that begin together do not both count on each other's node."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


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


def test_two_drains_that_are_killed_after_an_order_leave_a_builder(rig):
    hall = rig.start(rig.spec(modules=1, builders=3), dark=False)
    both = ["builder-0", "builder-1"]
    logs = [hall.folders[node] / "node.log" for node in both]
    with faults.paused(hall, "builder-2"):  # Each look at the builders now takes 3 s.
        drains = [subprocess.Popen(hall.cli.argv("drain", it), env=hall.cli.env) for it in both]
        try:
            wait_for("an order", lambda: any("is draining" in log.read_text() for log in logs))
            time.sleep(1)  # The other has passed its check by now, but cannot have looked again.
        finally:
            for drain in drains:
                drain.kill()
                drain.wait()
    assert sum(hall.cli.status()[node]["draining"] for node in both) == 1
