"""Release 0.3.1 noted a disk's link as its mount point."""

import json
import shutil
import subprocess

import pytest
from test_catalog_copies import record, start
from test_whose_disks import await_state, mount


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_linked_disk_that_is_empty_after_the_upgrade_is_used_if_mounted(rig, is_replaced):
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
