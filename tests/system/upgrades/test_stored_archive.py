"""This release opens the archive and the fetched folder that 0.3.1 wrote."""

import shutil

import pytest
from archives import FRAMES, fetched, frames_in
from device_halls import trainline
from stored_archive import spec_in
from stored_halls import ARCHIVES, RUN, SHAPE, TRAINS

from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("name", ["archive/r0002", "fetched"])
def test_a_folder_is_read_completed_and_relabelled(rig, name):
    shutil.unpack_archive(ARCHIVES / "0.3.1-archive.tar.xz", home := rig.folder / "hall")
    frames = frames_in(folder := home / name)
    run = trainline.open_run(folder)
    assert sum(run.frames(train).nbytes for train in run.trains) == TRAINS * SHAPE.train_bytes
    hall = rig.start(spec_in(home), dark=False)
    hall.cli("verify", folder).ok()
    moved = str(home / "archive/r0002")
    wait_for("the archive's new path", lambda: listed(hall, RUN)["archive_dir"] == moved)
    assert hall.cli("verify", RUN).one()["freed_trains"] == TRAINS

    # As that release left it if a fetch was killed.
    (leaving := folder / ".drafts/leaving").mkdir(parents=True)
    for path in folder.glob(FRAMES):
        path.rename(leaving / path.name)
    hall.cli("run", "edit", RUN, "--sample", "salt").ok()
    assert fetched(hall, RUN, folder) == frames
    hall.cli("verify", RUN).ok()
