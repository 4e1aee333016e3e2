"""What a run's summary, or a scan, says of it is true."""

import h5py
import numpy as np
import pytest
import science
from bluesky import RunEngine
from bluesky.plans import count
from gain_stages import write
from sources.instrument import XGM
from sources.test_program_sources import start
from tagged_detector import TaggedDetector

from trainline.bluesky import Detector


def text_of(hall, *words):
    return hall.cli(*words, as_json=False).ok().out


def test_modules_that_were_missing_in_different_trains_are_not_joined(rig):
    detector = TaggedDetector(rig, 3)
    run = detector.start_run()
    detector.await_saved(run)
    first = len(detector.sent_at) + 5
    detector.misses = lambda trigger, module: trigger == first + 5 * module and module < 2
    detector.await_triggers(20)
    detector.hall.cli("run", "stop").ok()
    assert "modules 0-1, each in 1 partial train" in text_of(
        detector.hall, "run", "wait", run["run"]
    )


def test_a_photon_counter_has_no_common_mode_and_its_import_is_no_dark_run(rig, tmp_path):
    frames = np.random.default_rng(1).poisson(6, (4, 64, 128)).astype("u2")
    toml = "[processing]\nadu_per_photon = 1\nceiling_adu = 65535\n"
    replay_file = str(tmp_path / "in.h5")
    with h5py.File(replay_file, "w") as file:
        file["data"] = frames
    hall = science.start(rig, toml, modules=1, frames=4, rows=64, cols=128, replay_file=replay_file)
    constants = write(tmp_path / "constants.h5", pedestal=np.full((1, 1, 64, 128), 0.01))
    assert "dark run" not in text_of(hall, "constants", "import", constants).partition("\n")[0]

    run = science.record(hall, 1, "--processing", "photons")
    assert not run["warnings"] and not run["common_mode"]
    assert "dark run" not in text_of(hall, "run", "show", run["run"])
    counted = science.fetch(hall, run, tmp_path / "photons")
    assert np.array_equal(science.stored(counted, 0, "data")[0], frames)
    with h5py.File(next((tmp_path / "photons").glob("*AGIPD00*"))) as file:
        assert file.attrs["common_mode"] == 0


def test_a_scan_warns_of_a_source_that_its_steps_lack(rig):
    _, connection = start(rig)
    with pytest.warns(UserWarning, match=f"{XGM} is missing in 6 of the scan's 6 trains"):
        RunEngine()(count([Detector(connection, trains=3, sources=[XGM])], 2))
