"""This release opens the blocks, the sources and the further detectors that 0.7.0 stored
(stored_blocks.py)."""

import shutil

import numpy as np
import science
import stored_accounts
from device_halls import trainline
from extra_data import RunDirectory
from stored_accounts import differences, digests
from stored_blocks import COUNTER, IMAGES, QUEUED, RUN, SOURCE, account, measured, spec_at
from stored_halls import ARCHIVES


def unpack(rig):
    shutil.unpack_archive(ARCHIVES / "0.7.0-blocks.tar.xz", folder := rig.folder / "hall")
    return folder, stored_accounts.read(folder)


def expect_what_was_sent(folder):
    run = trainline.open_run(folder)
    for train, image in zip(run.trains, IMAGES, strict=True):
        assert np.array_equal(run.frames(train, detector=COUNTER)[:, 0], image)
        np.testing.assert_equal(run.arrays(SOURCE, train), measured(train))
    assert RunDirectory(folder)[SOURCE, "data.image"].units == "µV"


def test_the_runs_are_shown_and_fetched_as_by_their_release_and_the_hall_records_on(rig):
    _, then = unpack(rig)
    hall = rig.start(spec_at(rig.base_port), dark=False)
    for run in (RUN, QUEUED):
        hall.cli("verify", run).ok()
    assert not differences(then, account(hall, rig.folder / "fetched"))
    expect_what_was_sent(rig.folder / f"fetched/r{RUN:04}")

    run = science.record(hall, 12, "--sources", "none")
    assert (run["run"], run["dark_run"]) == (QUEUED + 1, 1)


def test_the_parity_makes_up_for_each_storage_node(rig):
    folder, then = unpack(rig)
    hall = rig.configure(spec_at(rig.base_port))
    stores = sorted(folder.glob("data/storage-*"))
    for lost in stores:
        out = rig.folder / f"without-{lost.name}"
        hall.cli("salvage", *(it for it in stores if it != lost), "--to", out).ok()
        for run in (RUN, QUEUED):
            assert not differences(then["runs"][str(run)]["fetched"], digests(out / f"r{run:04}"))
