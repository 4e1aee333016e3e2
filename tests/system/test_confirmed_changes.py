"""What a command has confirmed outlasts a crash just after it that destroys the control disks."""

import shutil
from glob import glob

from test_known_gaps_catalog import tiny

from trainline_check.rig.waiting import wait_for


def test_each_change_outlasts_a_crash_and_the_loss_of_data_dir(rig):
    hall = rig.start(tiny(rig, hall_keys={"disks": ["a", "b"]}), dark=False)

    def all_disks_are_in_use():
        hall.await_up()
        return all(len(hall.disks[node]) >= 2 for node in hall.spec.nodes("storage"))

    def samples_after(*command):
        wait_for("the disks", all_disks_are_in_use, 60)
        wait_for(
            "their copies", lambda: len(glob(f"{hall.folder}/?/*/catalog-{'?' * 16}")) == 4, 60
        )
        hall.cli("run", *command).ok()
        hall.kill_everything()
        shutil.rmtree(hall.folder / "data")
        hall.start()
        return [run["sample"] for run in hall.cli("run", "list").ok().lines()]

    assert samples_after("start", "--trains", 1, "--wait", "--sample", "old") == ["old"]
    assert samples_after("edit", 1, "--sample", "new") == ["new"]
    assert samples_after("delete", 1, "--yes") == []
