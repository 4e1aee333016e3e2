"""Live results: viewers, the detector device, the scan example and users' stages."""

import json
import os
import signal
import subprocess
import sys
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import h5py
import karabo_bridge
import numpy as np
import pytest
import reference
import science
from bluesky import RunEngine
from bluesky.plans import count
from device_halls import BUILD, events_until, trainline
from science import ADU_PER_PHOTON, RADIAL, result

from trainline.bluesky import Live
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

MOTOR, DETECTOR = "HLS_EXP_SAMPLE/MOTOR/X", "HLS_DET_AGIPD1M-1/LIVE/RESULTS"
SAMPLE = f"""
sample_motor = "{MOTOR}"
sample_position = 2

[[devices]]
name = "{MOTOR}"
class = "motor"
record = true

[[devices]]
name = "{DETECTOR}"
class = "detector"
"""


def with_sample(rig, toml="", **changes):
    hall = science.start(rig, SAMPLE + toml, hall_keys={"device_servers": 1}, **changes)
    hall.await_up(["device-server-0"])
    return hall


def viewer(rig, hall, *words):
    process = subprocess.Popen(hall.cli.argv("live", *words), stdout=subprocess.PIPE, text=True)
    rig.stack.enter_context(process)
    rig.stack.callback(process.kill)
    return process


@pytest.mark.parametrize("processing", [None, "raw", "offset", "photons"])
def test_the_preview_is_the_brightest_corrected_frame(rig, tmp_path, processing):
    hall = science.start(rig)
    constants = reference.calibrate(science.true_frames(hall, science.record(hall, 8, "--dark")))
    if processing:
        hall.cli("run", "start", "--processing", processing).ok()
    seen = hall.cli("live", "--image", tmp_path / "image.npy").ok().one()
    assert seen["run"] == (2 if processing else None)

    span = {"first_train": seen["train_id"], "last_train": seen["train_id"], "dark": False}
    adu, _ = reference.correct(
        science.true_frames(hall, span)[0], constants, processing == "photons"
    )
    lit = reference.lit(adu, ADU_PER_PHOTON).sum(axis=(0, 2, 3))
    assert seen["lit"] == list(lit)
    image = adu[:, lit.argmax()] / ADU_PER_PHOTON
    if processing == "photons":
        image = reference.photons(adu, ADU_PER_PHOTON)[:, lit.argmax()] + 0 * image
    np.testing.assert_allclose(np.load(tmp_path / "image.npy"), image, rtol=1e-6)


@pytest.mark.parametrize("mode", ["no dark run", "between runs", "raw", "offset", "photons"])
def test_every_viewer_shows_values_from_all_over_the_16_bits(rig, tmp_path, mode):
    blocks = np.random.default_rng(3).integers(0, 65536, (7, 2, 3, 70, 66), np.uint16)
    blocks[:, 0, :, 0, :4] = [0, 32767, 32768, 65535]
    for module in range(2):
        with h5py.File(tmp_path / f"in{module}.h5", "w") as file:
            file["data"] = blocks[:, module].reshape(-1, 70, 66)
    sizes = {"modules": 2, "frames": 3, "rows": 70, "cols": 66}
    toml = "[processing]\nadu_per_photon = 64.5\nceiling_adu = 65535"
    hall = science.start(rig, toml, replay_file=f"{tmp_path}/in{{module}}.h5", **sizes)
    expected, unit = blocks, "raw ADU"
    if mode != "no dark run":
        science.record(hall, 7, "--dark")
        constants, unit = reference.calibrate(blocks), "photons"
        adu = np.where(constants.mask[:, None], np.nan, blocks.astype(int) - constants.offset)
        assert np.nanmin(adu) < -40_000 and np.nanmax(adu) > 40_000
        expected = np.where(blocks == 65535, np.nan, adu / 64.5)  # The ceiling.
    if mode == "photons":
        corrected = [reference.correct(it, constants, True, 64.5) for it in blocks]
        counts = np.array([reference.photons(it, 64.5, saturated) for it, saturated in corrected])
        expected = np.where(counts == reference.UNKNOWN, np.nan, counts) + 0 * adu
    first = 0
    if mode in ("raw", "offset", "photons"):
        first = hall.cli("run", "start", "--processing", mode).ok().one()["first_train"]

    def check(image, train, position):
        np.testing.assert_allclose(image, expected[train % 7, :, position], rtol=2e-7)

    with closing(viewers.ConsoleSocket.of(hall)) as console:
        image = wait_for(
            "a train", lambda: (it := console.next("image"))["train_id"] > first and it
        )
    picture = np.frombuffer(image["payload"], "<f4").reshape(image["height"], image["width"])[::-1]
    check([picture[:66].T, picture[69:].T], image["train_id"], image["position"])
    assert image["unit"] == unit

    with (
        viewers.bridge(hall, "--frames", 2) as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=20) as reader,
    ):
        data, meta = (it[viewers.BRIDGE_SOURCE] for it in reader.next())
    check(data["image.data"][0], meta["timestamp.tid"], 2)
    assert data["image.unit"] == unit

    seen = hall.cli("live", "--image", tmp_path / "image.npy").ok().one()
    check(np.load(tmp_path / "image.npy"), seen["train_id"], seen["position"])
    assert seen["unit"] == unit


def test_twenty_viewers_of_which_half_freeze_cost_no_train(rig):
    hall = science.start(rig, dark=True)
    watchers = [viewer(rig, hall) for _ in range(20)]
    for process in watchers:
        process.stdout.readline()
    for process in watchers[10:]:
        process.send_signal(signal.SIGSTOP)
    run = hall.cli("run", "start", "--trains", 60).ok().one()
    # Until a slow start has committed, its first trains are shown as between runs.
    known_from = run["first_train"] + 10 * (time.time() - run["first_trigger_at"])
    trains = []
    while not {run["last_train"]} <= set(trains):
        seen = json.loads(watchers[0].stdout.readline())
        if run["first_train"] <= seen["train_id"] <= run["last_train"]:
            assert seen["run"] == run["run"] or (not seen["run"] and seen["train_id"] <= known_from)
            trains.append(seen["train_id"])
            if len(trains) == 20:
                faults.kill(hall, "builder-2")
    assert hall.cli("run", "wait", run["run"]).ok().one()["complete"] == 60
    assert len(trains) == len(set(trains)) >= 58
    assert hall.cli.status()["builder-0"]["viewers"] <= 10


def test_an_unwatched_hall_reads_nothing_out(rig):
    hall = with_sample(rig, dark=True)
    before = hall.cli.status()["frontend-0"]["source_cpu_s"]
    with pytest.raises(subprocess.TimeoutExpired):
        viewer(rig, hall, "--runs-only", "--trains", 1).wait(1.5)
    assert hall.cli.status()["frontend-0"]["source_cpu_s"] == before


def test_the_example_finds_the_peak_and_the_run_shows_why(rig, tmp_path):
    hall = with_sample(rig, dark=True, frames=40, rows=64, cols=64)
    example = Path(__file__).parents[3] / "examples/find_peak.py"
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    subprocess.run([sys.executable, example, hall.cli.config], env=environment, check=True)
    assert hall.cli("get", MOTOR, "actualPosition").ok().one()["value"] == 2

    data = science.fetch(hall, {"run": 2}, tmp_path / "run")
    position, rate = data[MOTOR, "actualPosition"].ndarray(), result(data, "hitRate")
    for x in range(-3, 6):
        assert rate[position == x].mean() == pytest.approx(
            0.8 * np.exp(-((x - 2) ** 2) / 2), abs=0.15
        )


def test_the_detector_device_measures_between_runs(rig):
    hall = with_sample(rig, RADIAL)
    devices = trainline.connect(hall.cli.config)
    detector = devices[DETECTOR]
    with pytest.raises(trainline.TrainlineError, match="dark run"):
        detector.measure(1).wait()
    hall.take_dark()
    devices[MOTOR].move(2)

    events = []
    RunEngine()(
        count([Live(detector, trains=10, name="rate")]),
        {"event": [lambda _, it: events.append(it)]},
    )
    assert events[0]["data"]["rate"] == pytest.approx(0.8, abs=0.2)
    assert (detector.runNumber, detector.outcome_radial) == (0, "done")
    assert len(detector.stage_radial) == 16
    assert hall.cli("get", DETECTOR, "intensity").ok().one()["value"] > 0


@pytest.mark.parametrize("processing", ["offset", "photons"])
def test_the_radial_profile_is_stored_for_each_train(rig, tmp_path, processing):
    """Stages get corrected ADU, also where the run stores counts."""
    hall = science.start(rig, RADIAL)
    constants = reference.calibrate(science.true_frames(hall, science.record(hall, 8, "--dark")))
    run = science.record(hall, 10, "--processing", processing)
    profiles = result(science.fetch(hall, run, tmp_path / "run"), "stages.radial.values")

    radius = np.hypot(*np.meshgrid(np.arange(96), np.arange(80) - 40, indexing="ij"))
    bins = (radius / ((radius.max() + 1) / 16)).astype(int)
    for profile, train in zip(profiles, science.true_frames(hall, run), strict=True):
        photons = reference.correct(train, constants, processing == "photons")[0] / ADU_PER_PHOTON
        expected = [np.nanmean(photons[:, :, bins == bin]) for bin in range(16)]
        np.testing.assert_allclose(profile, expected, rtol=1e-4, atol=1e-9)


@pytest.mark.parametrize(
    ("fault", "every", "state", "cause"),
    [
        ("throw", 5, "threw", "bad luck"),
        ("crash", 5, "crashed", "SIGSEGV"),
        ("hang", 5, "timed out", "deadline"),
        ("excess", 5, "threw", "at most 512"),
        ("crash", 1, "crashed", "SIGSEGV"),
        ("hang", 1, "timed out", "deadline"),
        ("refuse", 1, "skipped", "no licence"),
    ],
)
def test_an_unruly_stage_costs_only_its_own_result(rig, tmp_path, fault, every, state, cause):
    toml = f"""
    [[processing.stages]]
    name = "unruly"
    plugin = "{BUILD}/tests/stage_plugins/libunruly.so"
    fault = "{fault}"
    every = {every}
    """
    hall = science.start(rig, toml + RADIAL, dark=True)
    before = hall.cli.status()
    run = science.record(hall, 40)
    data, after = science.fetch(hall, run, tmp_path / "run"), hall.cli.status()

    for builder in hall.spec.nodes("builder"):
        assert after[builder]["pid"] == before[builder]["pid"]
        assert cause in " ".join(after[builder]["warnings"])
    states = list(result(data, "stages.unruly.state"))
    assert states == ["done" if train % every else state for train in data.train_ids]
    expected = [train % 1000 if train % every else np.nan for train in data.train_ids]
    np.testing.assert_array_equal(result(data, "stages.unruly.values")[:, 0], expected)
    assert run["stage_misses"] == {"unruly": 40 // every}


def test_the_detector_device_hears_a_builder_that_is_added(rig):
    hall = with_sample(rig, dark=True, builders=2)
    replace(hall.spec, builders=3).write(hall.cli.config, rig.base_port)
    hall.revive("builder-2")
    run = hall.record()
    detector = trainline.connect(hall.cli.config)[DETECTOR]
    later = run.first + 30  # A watch that is not renewed has lapsed by then.
    with detector.subscribe("trainId") as events:
        events_until(events, lambda it: (it.value or 0) > later and it.value % 3 == 2)
