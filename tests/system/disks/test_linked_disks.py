"""Disks that are named by symbolic links."""

import json
import shutil
import subprocess

import pytest
from catalog.test_catalog_copies import record, start

from disks.test_whose_disks import await_state, mount
from trainline_check.rig import namespaces
from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_linked_disk_that_is_empty_after_the_upgrade_is_used_if_mounted(rig, is_replaced):
    """Release 0.3.1 noted the link as its mount point."""
    mount(rig, ".", "other")
    link, disk = rig.folder / "hall/a", rig.folder / "hall/disk"
    disk.mkdir()
    subprocess.run(["mount", "--bind", rig.folder / "hall/other", disk], check=True)
    rig.stack.callback(subprocess.run, ["umount", "--quiet", "--lazy", disk], check=False)
    (disk / "runs").mkdir()
    link.symlink_to(disk / "runs")
    hall = start(rig)
    record(hall)
    hall.cli("down").ok()
    roll = hall.folders["storage-0"] / "disks.json"
    entries = json.loads(roll.read_text())["disks"]
    next(it for it in entries if it["folder"].endswith("/a/storage-0"))["mount_point"] = str(link)
    roll.write_text(json.dumps({"disks": entries}))
    if is_replaced:
        shutil.rmtree(disk / "runs/storage-0")
    else:
        subprocess.run(["umount", "--lazy", disk], check=True)
        (disk / "runs").mkdir()
    hall.start()
    await_state(hall, "a", "ok" if is_replaced else "missing")


def test_a_second_hall_does_not_take_a_running_ones_disk_through_a_link(rig):
    keys = {"disks": ["a"], "redundancy": False}
    spec = rig.spec(storage=1, control=1, builders=1, modules=1, hall_keys=keys)
    record(hall := rig.start(spec, dark=False))
    roll = hall.folder / "a/storage-0/disks.json"
    wait_for("its roll", lambda: roll.exists() and "/a/storage-0" in roll.read_text())
    rig.base_port = rig.stack.enter_context(namespaces.own_ports())
    second = rig.configure(spec, folder="second")
    (second.folder / "a").symlink_to(hall.folder / "a")
    second.launch(*spec.nodes())
    wait_for("its warning", lambda: "is used by the node in" in second.cli("status").text)
