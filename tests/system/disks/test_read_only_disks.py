"""A disk that has turned read-only is still read, and its files are copied to sound ones."""

import subprocess

import expect
import pytest
from storage.test_survival import light, recorded, restart

from disks.test_several_disks import ext4_at
from disks.test_whose_disks import await_state, mount
from trainline_check.rig import injected
from trainline_check.rig.waiting import wait_for


def keys(disks):
    return {"disks": list(disks), "redundancy": False}


def record_and_protect(rig, disks):
    mount(rig, "a")
    hall = rig.start(light(rig, storage=1, control=1, hall_keys=keys(disks)))
    run = recorded(hall)
    rig.stack.enter_context(injected.lasting("disk"))
    remount = ["mount", "-o", "remount,ro", hall.folder / "a"]  # A write under way refuses it.
    wait_for("the remount", lambda: subprocess.run(remount, check=False).returncode == 0)
    return hall, run


def test_a_nodes_only_disk_is_still_read(rig):
    hall, run = record_and_protect(rig, "a")
    await_state(hall, "a", "failed")
    expect.reads_back(hall, run)
    assert hall.cli("verify", run.run).code == 1


@pytest.mark.parametrize("listed", ["ab", "b"])
def test_the_only_copies_on_a_read_only_disk_are_brought_to_a_sound_one(rig, listed):
    hall, run = record_and_protect(rig, "ab")
    restart(rig, hall, hall_keys=keys(listed))
    await_state(hall, "a", "failed")
    wait_for("the run to be whole", lambda: hall.cli("verify", run.run).code == 0)
    mount(rig, "a")  # An empty one hides it.
    expect.reads_back(hall, run)


def test_the_only_copies_on_a_disk_whose_writes_hang_are_still_read(rig):
    disk = ext4_at(rig, "a", among="b")
    hall = rig.start(light(rig, storage=1, control=1, hall_keys=keys("a")), dark=False)
    run = recorded(hall)
    restart(rig, hall, hall_keys=keys("ab"))
    await_state(hall, "b", "ok")
    with disk.frozen():
        await_state(hall, "a", "hung")
        wait_for("a fetch", lambda: hall.cli("fetch", run.run, rig.folder / "out").code == 0, 20)
