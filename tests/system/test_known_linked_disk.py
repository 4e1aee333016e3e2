"""An open bug of disks that are named by links. See the README's known issues."""

import json
import shutil

import pytest
from test_catalog_copies import record, start
from test_several_disks import disks_of
from test_whose_disks import mount

from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="release 0.3.1 noted the link as the mount point")
def test_a_disk_behind_a_link_to_a_subfolder_can_be_replaced_during_the_upgrade(rig):
    mount(rig, "disk")
    link, folder = rig.folder / "hall/a", rig.folder / "hall/disk/runs"
    folder.mkdir()
    link.symlink_to(folder)
    hall = start(rig)
    record(hall)
    hall.cli("down").ok()
    roll = hall.folders["storage-0"] / "disks.json"
    entries = json.loads(roll.read_text())["disks"]
    next(it for it in entries if it["folder"].endswith("/a/storage-0"))["mount_point"] = str(link)
    roll.write_text(json.dumps({"disks": entries}))
    shutil.rmtree(folder / "storage-0")
    hall.start()
    wait_for("its use", lambda: disks_of(hall, "storage-0")["a"]["state"] == "ok", 10)
