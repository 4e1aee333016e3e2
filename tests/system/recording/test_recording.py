"""A healthy hall records runs of every shape, and scientists can open them."""

import subprocess
import sys
from pathlib import Path

import expect
import h5py
import numpy as np
import pytest
from extra_data import RunDirectory
from extra_data.components import AGIPD1M

from trainline_check.history import Shape
from trainline_check.rig import faults


def test_300_trains_are_complete_and_bit_exact(rig):
    hall = rig.start(rig.spec(trains_per_file=256))
    run = hall.record("--trains", 300)
    assert run.history.started["processing"] == "offset"
    expect.flawless(hall, run)
    assert len(run.history.ledger) == 300
    expect.stored_pixels_right(hall, run)


def test_the_synthetic_source_is_stored_as_it_was_generated(rig):
    hall = rig.configure(rig.spec(synthetic=True))
    hall.start()
    expect.flawless(hall, hall.take_dark())
    expect.flawless(hall, hall.record(seconds=2))


def test_offsets_are_the_dark_runs_pedestal(rig):
    hall = rig.start(rig.spec(synthetic=True), dark=False)
    dark = hall.take_dark(trains=9)
    run = hall.record("--trains", 1)
    run.wait()
    with h5py.File(run.fetch(hall.folder / "run") / "calibration/offset.h5") as file:
        offsets = file["offset"][:]
    for module, offset in enumerate(offsets):
        frames = np.array(hall.truth.frames(module, list(range(dark.first, dark.last + 1)), True))
        assert ((frames.min(axis=0) <= offset) & (offset <= frames.max(axis=0))).all()
        assert np.median(np.abs(offset - np.median(frames, axis=0))) < 3  # The noise is 9.5.


def test_extra_data_opens_a_run_at_full_module_size(rig):
    # The small profile has few frames, but every frame and the detector have their full size.
    frames = 352 if rig.base.shape.frames == 352 else 4
    spec = rig.spec(
        synthetic=True, shape=Shape(16, frames, 512, 128), rate_hz=1, buffer_s=8, trains_per_file=2
    )
    hall = rig.start(spec, dark=False)
    hall.take_dark(trains=2)
    run = hall.record("--trains", 3)
    expect.flawless(hall, run)
    folder = run.fetch(hall.folder / "r0002")
    trains = list(range(run.first, run.last + 1))

    data = RunDirectory(folder)
    assert data.train_ids == trains
    detector = AGIPD1M(data)
    assert (len(detector.modno_to_source), detector.frames_per_train) == (16, frames)
    with h5py.File(folder / "calibration/offset.h5") as file:
        for module in (0, 7, 15):
            stored = data[detector.modno_to_source[module], "image.data"].ndarray()
            raw = stored.view(np.uint16).reshape(3, frames, 512, 128) + file["offset"][module]
            assert np.array_equal(raw, hall.truth.frames(module, trains, dark=False))
    assert detector.select_trains(np.s_[:1])["image.data"].ndarray().shape == (16, frames, 512, 128)

    tools = Path(sys.executable).parent
    listing = subprocess.run([tools / "lsxfel", folder], capture_output=True, text=True, check=True)
    assert "AGIPD1M" in listing.stdout
    subprocess.run([tools / "extra-data-validate", folder], check=True)


@pytest.mark.parametrize("share", [0, 1, 2, 3])
def test_fetch_gives_the_same_pixels_without_any_one_storage_node(rig, share):
    """The four cases share the storage nodes between them."""
    hall = rig.start()
    for node in hall.spec.nodes("storage")[share::4]:
        run = hall.record(seconds=4)
        expect.flawless(hall, run)
        faults.kill(hall, node)
        hall.wipe(node)
        expect.reads_back(hall, run)
        hall.revive(node)
        for earlier in hall.recordings:
            expect.repaired(hall, earlier)


ODD_HALLS = {
    "1 module": {"modules": 1},
    "7 modules": {"modules": 7},
    "64 modules": {"shape": Shape(64, 4, 16, 16), "storage": 8},
    "64 modules on 2 storage nodes": {"shape": Shape(64, 4, 16, 16), "storage": 2},
    "2 storage nodes": {"storage": 2},
    "3 storage nodes": {"storage": 3},
    "11 storage nodes": {"storage": 11},
    "1 builder": {"builders": 1, "frames": 44},
    "prime sizes": {"shape": Shape(3, 13, 31, 37)},
    "1 pixel": {"shape": Shape(2, 1, 1, 1)},
    "1 train a file": {"trains_per_file": 1},
    "noise": {"noise": True},
}


@pytest.mark.parametrize("changes", ODD_HALLS.values(), ids=ODD_HALLS)
def test_odd_halls_record_and_survive_the_loss_of_a_disk(rig, changes):
    hall = rig.start(rig.spec(**changes))
    run = hall.record(seconds=3)
    expect.flawless(hall, run)
    faults.kill(hall, "storage-0")
    hall.wipe("storage-0")
    expect.reads_back(hall, run)


def test_a_hall_without_redundancy_records_if_it_says_so(rig):
    hall = rig.start(rig.spec(storage=1, control=1, hall_keys={"redundancy": False}))
    expect.flawless(hall, hall.record(seconds=2))


def test_a_one_train_run_waits_for_no_next_train(rig):
    # At this rate the next train is 4 s away.
    hall = rig.start(rig.spec(rate_hz=0.25, buffer_s=8), dark=False)
    run = hall.record("--trains", 1)
    expect.flawless(hall, run)
    expect.saved_within(run, 2.5)
    assert run.sealed_at < run.trigger_of(run.first + 1)


def test_runs_back_to_back_each_keep_their_own_trains(rig):
    hall = rig.start()
    runs = []
    for trains in (20, 3, 1, 17, 1):
        runs.append(run := hall.record("--trains", trains))
        run.await_trigger(run.last, plus_s=0.01)
    for run in runs:
        expect.flawless(hall, run)


def test_a_short_run_starts_while_the_last_one_drains(rig):
    hall = rig.start()
    draining = hall.record(seconds=2)
    draining.await_trigger(draining.last - 3)
    with faults.paused(hall, "storage-1"):
        draining.await_trigger(draining.last, plus_s=0.01)
        short = hall.record("--trains", 3)
        short.await_trigger(short.last)
    for run in (draining, short):
        expect.survives(hall, run)


def test_raw_runs_and_dark_runs_are_stored_as_read_out(rig):
    hall = rig.start(dark=False)
    before = hall.record(seconds=1)
    expect.flawless(hall, before)
    expect.flawless(hall, hall.take_dark())
    asked = hall.record("--processing", "raw", seconds=1)
    expect.flawless(hall, asked)
    assert [run.history.started["processing"] for run in (before, asked)] == ["raw", "raw"]


def test_a_run_keeps_its_constants_when_a_newer_dark_run_is_taken(rig):
    hall = rig.start(rig.spec(synthetic=True))
    older = hall.record(seconds=1)
    older.wait()
    hall.take_dark()
    expect.flawless(hall, hall.record(seconds=1))
    expect.flawless(hall, older)
