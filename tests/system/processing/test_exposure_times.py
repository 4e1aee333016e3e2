"""Pedestals fit only frames of their own exposure time."""

import numpy as np
import pytest
from device_halls import trainline
from udp_scenes import FORCED, SIDE, Scenes, beam, level, planes

from trainline_check.rig.waiting import wait_for

PEDESTALS = (3000, 14000, 15000)
SHORT, LONG = 100, 10_000  # In 100 ns.
PHOTON, DARK_CURRENT, UNKNOWN = 508, 900, 65535
TOML = beam(1.0) + f"[processing]\nadu_per_photon = {PHOTON}\ncommon_mode = false"


def calibrated(rig, kind):
    stages = "none" if kind.startswith("one gain") else "jungfrau"
    detector = Scenes(rig, level(3000), toml=TOML, gain_stages=stages)
    detector.exposure = SHORT
    detector.show(level(3000))
    if kind == "imported":
        detector.take(pedestal=planes(*PEDESTALS))
        return detector
    for stage in range(1 if stages == "none" else 3):
        detector.dark(level(PEDESTALS[stage], stage, FORCED[stage]), trains=10)
    if kind.endswith("mask"):
        detector.take(mask=np.eye(SIDE)[None])
    return detector


@pytest.mark.parametrize("kind", ["dark runs", "imported", "one gain", "one gain and a mask"])
def test_frames_of_another_exposure_time_have_no_counts(rig, tmp_path, kind):
    detector = calibrated(rig, kind)
    detector.exposure = SHORT + 1  # It is a measured time.
    detector.show(level(3000 + 2 * PHOTON))
    assert detector.counts() == {2}

    detector.exposure = LONG
    detector.show(level(3000 - DARK_CURRENT))
    for processing in ("photons", "offset"):
        refusal = detector.refusal("--processing", processing)
        assert "exposure time of 1000 us, and its pedestals are for 10 us" in refusal
    detector.hall.state_thresholds()
    run = detector.record("--keep", "hits")
    assert (run["processing"], run["measured_frames"]) == ("raw", 0)
    assert "exposure time" in " ".join(run["warnings"])
    assert list(detector.frames(run, key="exposureTime")) == [LONG] * run["complete"]
    assert detector.frames(run, key="mask").all()
    assert detector.medians(run, "--as", "photons") == {UNKNOWN}
    detector.hall.cli("fetch", run["run"], tmp_path / "out").ok()
    files = trainline.open_run(tmp_path / "out")
    assert np.isnan(files.frames(run["last_train"], calibrated=True)).all()


def test_each_gain_stage_needs_pedestals_of_the_new_exposure_time(rig):
    detector = calibrated(rig, "dark runs")
    detector.exposure = LONG
    detector.dark(level(3000 + DARK_CURRENT))
    assert "pedestals of stage 1 are for 10 us" in detector.refusal("--processing", "photons")
    detector.show(level(3000 + DARK_CURRENT + PHOTON))
    assert detector.medians(detector.record(), "--as", "photons") == {1}
    detector.show(level(13000, 1))
    assert detector.medians(detector.record(), "--as", "photons") == {UNKNOWN}

    detector.take(pedestal=planes(np.nan, *PEDESTALS[1:]))
    assert detector.counts() == {56}
    parts = detector.hall.cli("constants", "show").one()["parts"]
    assert {part["exposure_us"] for part in parts if part["kind"] == "pedestals"} == {1000}


@pytest.mark.parametrize("processing", ["photons", "offset"])
def test_no_run_is_refused_for_what_the_detector_sent_before_it_was_asked_for(rig, processing):
    detector = calibrated(rig, "one gain")
    # The front-end's regular report may just have come, so one trial would prove little.
    for _ in range(6):
        detector.exposure = LONG
        detector.show(level(3000))
        detector.exposure = SHORT
        detector.show(level(3000), more=0)
        assert detector.record("--processing", processing, trains=1)["processing"] == processing


def lengthened_in_mid_run(detector, *options, after=20):
    detector.show(level(3000))
    cli = detector.hall.cli
    number = cli("run", "start", *options).one()["run"]

    def await_trains(more):
        before = len(cli("ledger", number).lines())
        wait_for("more trains", lambda: len(cli("ledger", number).lines()) > before + more)

    await_trains(after)
    detector.exposure = LONG
    detector.show(level(3000 + DARK_CURRENT))
    await_trains(8)
    cli("run", "stop").ok()
    return cli("run", "wait", number).one()


@pytest.mark.parametrize(("kind", "processing"), [("imported", "photons"), ("one gain", "offset")])
def test_dark_current_is_not_taken_for_light_after_a_change_in_mid_run(rig, kind, processing):
    detector = calibrated(rig, kind)
    run = lengthened_in_mid_run(detector, "--processing", processing)
    assert run["measured_frames"] > 0 and run["hits"] == 0
    last = detector.hall.cli("ledger", run["run"]).lines()[-1]
    assert "exposure time" in (last["reason"] or " ".join(run["warnings"]))


@pytest.mark.parametrize("after", [20, 32])  # Offsets are made from 32 trains.
def test_a_dark_run_takes_only_frames_of_its_last_exposure_time(rig, after):
    detector = calibrated(rig, "one gain")
    assert lengthened_in_mid_run(detector, "--dark", after=after)["constants"]["in_use"]
    assert detector.counts() == {0}
