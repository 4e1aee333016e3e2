"""The power may fail while this release first opens a hall that 0.6.0 used at 2 kHz
(stored_kilohertz.py)."""

import archives
import expect
import h5py
import numpy as np
import science
import stored_accounts
from device_halls import trainline
from stored_kilohertz import FREED, RUNS, SOURCE, TRAINS, account, measured, record, spec_in

from trainline_check.rig import faults
from trainline_check.rig.archive import FileFaults
from trainline_check.rig.waiting import wait_for
from upgrades.test_stored_used import unpack_on_volatile_disks

# The power fails at this operation on each path in turn.
CUTS = [("data/storage-0", 3), ("archive/r0004", 6)]


def expect_true(hall, run, folder):
    """Of a run that stored all frames without loss."""
    shown, opened = hall.cli("run", "show", run).one(), trainline.open_run(folder)
    with h5py.File(folder / "calibration/offset.h5") as file:
        offsets = file["offset"][:]
    truth = science.true_frames(hall, shown)
    for train, frames in zip(opened.trains, truth, strict=True):
        assert np.array_equal(opened.frames(train).swapaxes(0, 1).view("u2") + offsets, frames)
        np.testing.assert_equal(opened.arrays(SOURCE, train), measured(train))


def test_everything_opens_whole_after_power_cuts_during_the_upgrade(rig):
    folder = rig.folder / "hall"
    disks = unpack_on_volatile_disks(rig, "0.6.0-kilohertz", folder, ["data", "archive"])
    stops, spec = FileFaults(rig.folder), spec_in(folder)
    hall = rig.configure(spec, wrappers=dict.fromkeys(spec.nodes("storage"), stops.wrapper))
    for path, step in CUTS:
        with stops.at("stop", step, folder / path):
            hall.launch(*spec.nodes(), "device-server-0")
            wait_for(path, lambda step=step: stops.operations() >= step, 90, 0.01)
            faults.cut_power(hall, disks)

    hall.revive(*spec.nodes(), "device-server-0")
    expect.at_rest(hall)
    for run in RUNS:
        archives.await_archived(hall, run)
        hall.cli("verify", folder / f"archive/r{run:04}").ok()
        assert hall.cli("verify", run).one()["freed_trains"] == (TRAINS if run == FREED else 0)
    assert not list(folder.glob("archive/*/changed"))
    now = account(hall, rig.folder / "fetched")
    assert not stored_accounts.differences(stored_accounts.read(folder), now)

    new = record(hall)
    assert (new, hall.cli("run", "show", new).one()["dark_run"]) == (RUNS[-1] + 1, 1)
    archives.await_archived(hall, new)
    for run in (RUNS[-1], new):
        expect_true(hall, run, folder / f"archive/r{run:04}")
