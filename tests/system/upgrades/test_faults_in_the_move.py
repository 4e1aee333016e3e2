"""Repair does not wait for files of 0.4.0 that cannot move to their node's own disk."""

import shutil
from dataclasses import replace

import pytest
from disks.test_owned_disks import users
from disks.test_salvage import right_fragments
from stored_disks import spec_in
from stored_halls import ARCHIVES, RUN, SHAPE, TRAINS

from trainline_check.rig.waiting import wait_for


@pytest.fixture
def hall(rig):
    shutil.unpack_archive(ARCHIVES / "0.4.0-disks.tar.xz", folder := rig.folder / "hall")
    return rig.configure(replace(spec_in(folder), extra_toml="[recovery]\nrepair_after_s = 2"))


def test_a_disk_that_is_lost_before_the_files_have_moved_is_rebuilt_on_the_others(hall):
    shutil.rmtree(hall.folder / "b")
    (hall.folder / "b").touch()
    hall.launch(*hall.spec.nodes())
    wait_for("the catalog", lambda: hall.cli("run", "list").code == 0)

    def is_repaired():
        return len(users(hall)) == 2 and hall.cli("verify", RUN).code == 0

    wait_for("the move and the repair", is_repaired, 30, 1)

    hall.kill_everything()
    for disk in "ac":
        hall.cli("salvage", hall.folder / disk, "--to", hall.folder / "out").ok()
        assert right_fragments(hall) == TRAINS * SHAPE.modules
        shutil.rmtree(hall.folder / "out")
