"""An open bug of disks that take no writes. See the README's known issues."""

import subprocess

import pytest
from test_catalog_copies import start
from test_survival import restart
from test_whose_disks import await_state, mount


@pytest.mark.xfail(reason="a disk that fails its write probe is out of use for reads too")
def test_a_read_only_disk_is_still_read(rig):
    mount(rig, "a")
    hall = start(rig)
    hall.cli("run", "start", "--trains", 20, "--wait").ok()
    hall.cli("down").ok()
    subprocess.run(["mount", "-o", "remount,ro", hall.folder / "a"], check=True)
    restart(rig, hall)
    await_state(hall, "a", "failed")
    hall.cli("fetch", 1, rig.folder / "out").ok()
