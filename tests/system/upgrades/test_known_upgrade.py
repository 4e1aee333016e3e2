"""Open bugs of the upgrade from 0.4.0. See docs/known-issues.md."""

import shutil
from dataclasses import replace

import pytest
from stored_disks import spec_in
from stored_halls import ARCHIVES, RUN

from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="a node with no disk has files in the way of repair", raises=TimeoutError)
def test_a_disk_that_is_lost_before_the_files_have_moved_is_rebuilt_on_the_others(rig):
    shutil.unpack_archive(ARCHIVES / "0.4.0-disks.tar.xz", folder := rig.folder / "hall")
    hall = rig.configure(replace(spec_in(folder), extra_toml="[recovery]\nrepair_after_s = 2"))
    shutil.rmtree(folder / "b")
    (folder / "b").touch()
    hall.launch(*hall.spec.nodes())
    wait_for("the catalog", lambda: hall.cli("run", "list").code == 0)
    wait_for("the repair", lambda: hall.cli("verify", RUN).code == 0, 30, 1)
