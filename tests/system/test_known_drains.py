"""Open bugs of draining. The README lists them."""

import subprocess

import pytest
from test_known_gaps_catalog import happens

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="only its client withdraws an order that proves to be one too many")
def test_two_drains_that_are_killed_after_their_orders_leave_a_builder(rig):
    hall = rig.start(rig.spec(modules=1, builders=3), dark=False)
    both = ["builder-0", "builder-1"]
    logs = [hall.folders[node] / "node.log" for node in both]
    with faults.paused(hall, "builder-2"):  # Each look at the builders now takes 3 s.
        drains = [subprocess.Popen(hall.cli.argv("drain", it), env=hall.cli.env) for it in both]
        try:
            wait_for("the orders", lambda: all("is draining" in log.read_text() for log in logs))
        finally:
            for drain in drains:
                drain.kill()
                drain.wait()
    faults.kill(hall, "builder-2")
    assert happens(lambda: not all(hall.cli.status()[node]["draining"] for node in both), 5)
