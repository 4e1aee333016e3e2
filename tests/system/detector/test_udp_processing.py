"""Constants, tunings and device values go by the cells and the train IDs that a detector gives."""

import subprocess

import gain_stages as stages
import h5py
import numpy as np
import pytest
import science
from device_halls import trainline
from halls import await_fresh_trains
from science import result, stored

FIRST = 2_000_000_000_123
MOTOR = "HLS/MOTOR"


def udp_keys(rig):
    return {"source": "udp", "udp_port": rig.base_port}


def test_constants_are_those_of_the_cell_in_the_header(rig, tmp_path):
    """The burst has the cells 15, 0 and 1."""
    cells = [15, 0, 1]
    detector = stages.Detector("jungfrau", 1, 16, 64, 128)
    raw = detector.read_out(np.rint(np.exp(detector.random.uniform(0, 8, detector.train))))
    expected = stages.counts(detector.calibrate(raw))[0, cells]
    toml = "[processing]\ncommon_mode = false"
    hall = stages.start(rig, "jungfrau", raw[:, cells], 3, toml, **udp_keys(rig))
    rig.emulate(hall, "--first-cell", 15)
    hall.cli("constants", "import", stages.write(tmp_path / "c.h5", **detector.constants())).ok()

    run = science.record(hall, 2, "--processing", "photons")
    data = science.fetch(hall, run, tmp_path / "photons")
    assert np.array_equal(stored(data, 0, "data")[0], expected)
    assert list(stored(data, 0, "cellId")[0]) == cells

    run = science.record(hall, 2)
    data = science.fetch(hall, run, tmp_path / "offset")
    with h5py.File(tmp_path / "offset/calibration/offset.h5") as file:
        assert np.array_equal(
            stored(data, 0, "data")[0].view("u2") + file["offset"][0], raw[0, cells]
        )
    photons = trainline.open_run(tmp_path / "offset").frames(run["first_train"], calibrated=True)
    np.testing.assert_allclose(photons[:, 0], detector.calibrate(raw)[0, cells], atol=0.01)
    hall.cli("fetch", run["run"], tmp_path / "counted", "--as", "photons").ok()
    counted = trainline.open_run(tmp_path / "counted").frames(run["first_train"])
    assert np.array_equal(counted[:, 0], expected)


def test_later_gain_stages_are_unknown_if_the_file_names_none(rig, tmp_path):
    detector = stages.Detector("jungfrau", 1, 2, 64, 128)
    photons = np.rint(np.exp(detector.random.uniform(0, 8, detector.train)))
    raw, constants = detector.read_out(photons), detector.constants()
    hall = stages.start(rig, "none", raw, 2, "[processing]\ncommon_mode = false", **udp_keys(rig))
    rig.emulate(hall)
    first_stage = {name: values[:, :1] for name, values in constants.items()}
    hall.cli("constants", "import", stages.write(tmp_path / "c.h5", **first_stage)).ok()

    run = science.record(hall, 2, "--processing", "photons")
    counts = stored(science.fetch(hall, run, tmp_path / "photons"), 0, "data")[0]
    is_later = detector.stages(raw) > 0
    assert np.array_equal(counts, np.where(is_later, stages.UNKNOWN, photons)[0])
    assert run["clipped"] == 2 * is_later.sum() > 0


def hall_with_motor(rig, rate_hz=10, **keys):
    toml = f'[[devices]]\nname = "{MOTOR}"\nclass = "motor"\nrecord = true'
    sizes = {"modules": 1, "frames": 2, "rows": 64, "cols": 64, "rate_hz": rate_hz}
    spec = rig.spec(extra_toml=toml, hall_keys={"device_servers": 1}, **sizes)
    hall = rig.start(rig.with_udp(spec, **keys), dark=False)
    hall.await_up(["device-server-0"])
    return hall


@pytest.mark.parametrize(("rate_hz", "trains"), [(5, 1), (1, 2)])
def test_a_short_slow_run_has_its_device_values(rig, tmp_path, rate_hz, trains):
    hall = hall_with_motor(rig, rate_hz)
    hall.cli("set", MOTOR, "targetPosition", 0.5).ok()
    rig.emulate(hall)
    data = science.fetch(hall, science.record(hall, trains), tmp_path / "run")
    assert list(data[MOTOR, "targetPosition"].ndarray()) == [0.5] * trains


def test_the_emulator_forces_gain_stages_and_each_frames_mode_is_stored(rig, tmp_path):
    sizes = {"modules": 1, "frames": 2, "rows": 64, "cols": 64}
    hall = rig.start(rig.with_udp(rig.spec(synthetic=True, **sizes), gain_stages="jungfrau"), False)
    for options, mode, stage_bits in [
        (["--high-gain"], 1, 0),
        (["--gain-mode", "forceswitchg1"], 2, 1),
        (["--gain-mode", "fixg2"], 10, 3),
    ]:
        with subprocess.Popen(hall.cli.argv("emulate", *options)) as emulator:
            try:
                await_fresh_trains(hall, 10)
                run = science.record(hall, 2, "--processing", "raw")
            finally:
                emulator.terminate()
        data = science.fetch(hall, run, tmp_path / str(mode))
        assert set(np.ravel(stored(data, 0, "gainMode"))) == {mode}
        assert set(np.ravel(stored(data, 0, "data")) >> 14) == {stage_bits}


def test_tunings_device_values_and_history_follow_the_detectors_ids(rig, tmp_path):
    hall = hall_with_motor(rig)
    rig.emulate(hall, "--first-train", FIRST, "--drift-ppm", 5000)
    hall.take_dark()
    live = hall.cli("live", "--trains", 1).one()
    assert 0 < live["train_id"] - FIRST < 1000
    assert abs(live["seen_at"] - live["triggered_at"]) < 5

    devices = trainline.connect(hall.cli.config)
    run = devices.start_run(40)
    devices[MOTOR].set("targetPosition", 40)
    tuned_from = hall.cli("tune", "--hit", 50).one()["from_train"]
    run = run.wait()
    data = science.fetch(hall, {"run": run.number}, tmp_path / "run")
    assert [it == 50 for it in result(data, "hitPercent")] == [
        train >= tuned_from for train in data.train_ids
    ]
    assert run.first_train - 5 < tuned_from < run.last_train

    positions = data[MOTOR, "actualPosition"].ndarray()
    history = devices[MOTOR].history("actualPosition")
    assert len(set(positions)) > 10
    for row, position in zip(run.ledger(), positions, strict=True):
        # The recorder tells times apart to a twentieth of a period.
        early = [it.value for it in history if it.time <= row.triggered_at - 0.005][-1]
        assert early <= position <= [it.value for it in history if it.time <= row.triggered_at][-1]
        assert devices.train_id(row.triggered_at + 0.05) == row.train_id

    train = run.first_train + 10
    span = devices[MOTOR].history("actualPosition", trains=(train, train + 2))
    lines = hall.cli("history", MOTOR, "actualPosition", "--trains", train, train + 2).lines()
    assert [line["value"] for line in lines] == [it.value for it in span] != []
    assert lines[-1]["train_id"] in range(train, train + 3)
