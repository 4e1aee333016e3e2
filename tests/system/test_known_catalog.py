"""Known issues of the catalog and its copies. The README lists them."""

import shutil
from dataclasses import replace

import expect
import pytest

from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="a timer renews the disks' copies of the catalog")
def test_a_run_outlasts_a_crash_and_the_loss_of_data_dir_just_after_it(rig):
    hall = rig.start(rig.spec(builders=2, hall_keys={"disks": ["a", "b"]}), dark=False)
    wait_for(
        "the first copies",
        lambda: len(list(hall.folder.glob("?/*/catalog-*"))) >= 2 * hall.spec.storage,
    )
    for runs in (1, 2):
        hall.cli("run", "start", "--trains", 1, "--wait").ok()
        hall.kill_everything()
        shutil.rmtree(hall.folder / "data")
        hall.start()
        assert len(hall.cli("run", "list").lines()) == runs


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


@pytest.mark.xfail(reason="two new storage nodes look like two lost disks")
def test_storage_nodes_that_are_added_while_the_hall_is_down_skip_no_run_number(rig):
    hall = rig.start(rig.spec(builders=2, storage=3))
    hall.cli("down").ok()
    hall.spec = replace(hall.spec, storage=5)
    hall.spec.write(hall.cli.config, rig.base_port)
    hall.start()
    assert hall.cli("run", "start", "--trains", 1).one()["run"] == 2
