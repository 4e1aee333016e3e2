"""Open bugs of fetched folders and their readers. See docs/known-issues.md."""

import signal
import time
import warnings
from contextlib import suppress

import archives
import h5py
import numpy as np
import pytest
import science
from catalog.small_halls import happens
from device_halls import trainline
from gain_stages import OUT_OF_RANGE, UNKNOWN, write
from membership.test_maintenance import await_trains
from membership.test_membership import edit
from recording.test_known_requests import known
from udp_scenes import beam

from reading.test_true_reading import SMALL
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, wait_for

FEW = SMALL | {"builders": 1, "storage": 2}


@known("a train with none of the fetched modules is filled with 0")
def test_a_missing_module_that_is_fetched_alone_has_no_counts(rig, tmp_path):
    hall = science.start(rig, **FEW)
    science.record(hall, 8, "--dark")
    await_trains(run := hall.record_when_ready("--processing", "photons"))
    faults.kill(hall, "frontend-1")
    lacking = wait_for(
        "a partial train",
        lambda: [it for it, row in run.history.heard().items() if row.outcome == "partial"],
    )
    hall.cli("run", "stop").ok()
    run.wait()
    hall.cli("fetch", run.run, tmp_path / "one", "--modules", 1).ok()
    counts = trainline.open_run(tmp_path / "one").frames(lacking[0])
    assert np.unique(counts).tolist() == [UNKNOWN]


@known("only constants with maps for gain stages turn a saturated pixel into NaN")
def test_a_saturated_pixel_of_a_detector_with_one_gain_has_no_calibrated_value(rig, tmp_path):
    hall = science.start(rig, "[processing]\nceiling_adu = 12000\n", bright=True, **FEW)
    science.record(hall, 8, "--dark")
    masks = science.stored(
        science.fetch(hall, science.record(hall, 4), tmp_path / "out"), 0, "mask"
    )
    run = trainline.open_run(tmp_path / "out")
    photons = np.stack([run.frames(train, calibrated=True)[:, 0] for train in run.trains])
    saturated = photons[np.stack(masks) & OUT_OF_RANGE > 0]
    assert saturated.size
    assert np.isnan(saturated).all()


@known("the master file does not ask whether the gains fit the run's wavelength")
def test_a_master_file_does_not_silently_state_gains_of_another_wavelength(rig, tmp_path):
    hall = science.start(rig, beam(1.5), **FEW)
    science.record(hall, 8, "--dark")
    gains = write(tmp_path / "gains.h5", gain=np.full((2, 1, 64, 64), 80.0))
    hall.cli("constants", "import", "--gain-unit", "photon", gains).ok()
    edit(rig, hall, extra_toml=beam(0.75))
    report = hall.cli("fetch", science.record(hall, 2)["run"], tmp_path / "out").one()
    if not any("gain" in note for note in report["notes"]):
        with h5py.File(report["crystallography"][0]) as master:
            assert round(1 / master["entry/data/data_scale_factor"][()]) == 160


@known("a manifest has no checksum, and the reader does not compare it with the folder")
def test_a_changed_digit_in_a_manifest_hides_no_train_silently(rig, tmp_path):
    hall, folder = science.start(rig, trains_per_file=3, **FEW), tmp_path / "out"
    hall.cli("fetch", science.record(hall, 6)["run"], folder).ok()
    lines = archives.manifest_of(folder)
    [it for it in lines if "frames" in it.values()][-1]["sequence"] ^= 1
    archives.write_manifest(folder, lines)
    with warnings.catch_warnings(record=True) as said, suppress(trainline.Failed):
        warnings.simplefilter("ignore")
        warnings.simplefilter("always", UserWarning)
        assert len(trainline.open_run(folder).trains) == 6 or said


@known("only the command words that note")
def test_a_fetch_from_python_warns_that_the_run_is_still_recording(rig, tmp_path):
    hall = science.start(rig, **FEW)
    await_trains(run := hall.record())
    with pytest.warns(UserWarning, match="still recording"):
        trainline.connect(hall.cli.config).run(run.run).fetch(tmp_path / "out")


@known("a set of short files that could not be read is tried again only when the files are joined")
def test_a_followed_folder_goes_on_after_a_stall_of_storage(rig, tmp_path):
    hall, folder = science.start(rig, trains_per_file=4096, **FEW), tmp_path / "out"
    run = hall.record()
    follower = science.begin(rig, hall, "fetch", run.run, folder, "--follow")
    wait_for("short files", lambda: paths_in(folder, archives.FRAMES))
    follower.send_signal(signal.SIGSTOP)  # So that it has trains to read in the stall.
    await_trains(run, 30)
    with faults.paused(hall, *hall.spec.nodes("storage")):
        follower.send_signal(signal.SIGCONT)
        time.sleep(20)
    later = run.first + round((time.time() - run.trigger_of(run.first)) * hall.spec.rate_hz)
    wait_for("later trains", lambda: later in run.history.heard())
    assert happens(lambda: later in trainline.open_run(folder, partial=True).trains, 15)
