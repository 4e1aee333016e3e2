"""Known issues of the catalog and its copies. The README lists them."""

import expect
import pytest

from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="a run that was given up may always become longer")
def test_a_dark_run_that_was_given_up_gives_constants_once_all_nodes_are_back(rig):
    hall = rig.start(rig.spec(builders=2, storage=4), dark=False)
    hall.cli("run", "start", "--dark").ok()
    wait_for("dark trains", lambda: hall.cli("run", "list").one()["complete"] >= 10)
    hall.kill_everything()
    late = ["storage-0", "storage-1"]
    hall.revive(*(node for node in hall.spec.nodes() if node not in late))
    expect.warning(hall, "stays open", timeout_s=60)
    hall.cli("recover", "--give-up").ok()
    wait_for("trains to be given up", lambda: hall.cli("run", "list").one()["lost"])
    hall.revive(*late)
    assert "in use" in hall.cli("run", "wait", 1, as_json=False, timeout_s=60).text
