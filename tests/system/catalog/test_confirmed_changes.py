"""What a command has confirmed outlasts a crash just after it that destroys the control disks."""

import shutil
from glob import glob

import archives
import pytest

from catalog.small_halls import LOW, record, tiny
from catalog.test_one_catalog import CONTROL, samples
from trainline_check.rig import faults
from trainline_check.rig.disks import leave_free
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


@pytest.mark.parametrize("silent", [LOW, LOW[:1]], ids=len)
def test_a_change_that_too_few_storage_nodes_have_copied_is_not_confirmed(rig, silent):
    hall = rig.start(tiny(rig), dark=False)
    run = record(hall, "--sample", "old")
    with faults.paused(hall, *silent):
        edit = hall.cli("run", "edit", run, "--sample", "new")
    assert edit.code == 4, edit
    assert "not yet safe" in edit.err and ", ".join(silent) + " did not" in edit.err
    assert samples(hall) == ["new"]


def test_changes_are_confirmed_on_disks_that_another_program_has_filled(rig):
    hall, _ = archives.start(rig)
    run = archives.record(hall)
    hall.kill_everything()
    for node in hall.spec.nodes("storage"):
        leave_free(hall.folders[node], 0)
    hall.launch(*hall.spec.nodes())
    assert len(samples(hall)) == 1
    for letter in "abcdefghijklmnopqrstuvwxyz":  # More than the file's last page holds.
        hall.cli("run", "edit", run, "--sample", letter * 200).ok()
    hall.kill_everything()
    for node in CONTROL:
        hall.wipe(node)
    hall.launch(*hall.spec.nodes())
    assert samples(hall) == ["z" * 200]
