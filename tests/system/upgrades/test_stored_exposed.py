"""Runs that release 0.3.1 left exposed are found and mended after the upgrade."""

import shutil

import expect
import pytest
from disks.test_shared_disks import shared
from storage.test_survival import MACHINE
from stored_exposed import RUN, SHAPE, STORIES, TRAINS, spec_in
from stored_halls import ARCHIVES

from trainline_check.history import RunHistory
from trainline_check.judge.pixels import judge_pixels
from trainline_check.judge.run_file import read_index
from trainline_check.rig import faults, injected
from trainline_check.rig.waiting import wait_for


def unpack(rig, story):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / f"0.3.1-{story}.tar.xz", folder)
    return rig.configure(spec_in(folder, STORIES[story][-1]))


def reads_back(rig, hall):
    fetched = rig.folder / "fetched"
    hall.cli("fetch", RUN, fetched).ok()
    files = [index for path in sorted(fetched.glob("*.h5")) for index in read_index(path)]
    history = RunHistory(SHAPE, hall.cli("run", "list").lines()[RUN - 1])
    pixels, wrong = judge_pixels(history, files, hall.truth, fetched / "calibration/offset.h5")
    assert not wrong
    assert 2 * pixels == TRAINS * SHAPE.train_bytes


@pytest.mark.parametrize("story", ["moved-node", "added-machine"])
def test_the_machine_that_a_run_or_its_constants_depended_on_can_be_lost(rig, story):
    hall = unpack(rig, story)
    hall.start()
    wait_for("the mending", lambda: MACHINE in hall.cli("verify", RUN, as_json=False).text)
    faults.kill(hall, "storage-0", "storage-1")
    reads_back(rig, hall)


def test_the_disk_that_two_nodes_files_were_on_can_be_lost(rig):
    hall = unpack(rig, "added-node")
    disk, _, _ = min(shared(hall))
    hall.start()
    wait_for("the files to move apart", lambda: not shared(hall))
    expect.at_rest(hall)
    hall.cli("down").ok()
    injected.ended(*hall.spec.nodes())
    shutil.rmtree(hall.folder / disk)
    hall.start()
    reads_back(rig, hall)
