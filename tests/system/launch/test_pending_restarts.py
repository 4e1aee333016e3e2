"""`down NODE` reaches a node that has crashed, and that its supervisor is about to restart."""

import pytest

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_down_stops_a_node_that_is_about_to_be_restarted(rig):
    hall = rig.configure(rig.spec(modules=1))
    hall.cli("up", "--detach").ok()
    for _ in range(4):
        hall.await_up(["builder-0", "builder-1"])
        faults.kill(hall, "builder-0", "builder-1")
    hall.cli("down", "builder-0").ok()
    with pytest.raises(TimeoutError):
        wait_for("it to return", lambda: hall.cli.status()["builder-0"]["state"] == "up", 7)
    hall.await_up(["builder-1"])
