"""A recorded value that is called known is the device's value, in its unit."""

import subprocess
import sys

import device_halls
import pytest
from device_halls import await_value, frozen, trainline
from epics.test_epics_truth import MOTOR_TABLE
from epics_ioc import MOTOR_FIELDS, record, start_beamline
from reading.test_true_reading import LAB, Lab

from devices.test_recorded_truth import await_known, end, known_values
from trainline_check.rig.waiting import wait_for


def test_values_of_another_type_or_unit_are_kept_apart(rig, tmp_path):
    hall, devices = device_halls.start(rig, LAB + device_halls.counters(2, 0))
    run = devices.start_run()
    lives = [(1.5, 2**60 + 1, 4000.0, "", "a\0b"), ("fast", 0.5, 4.0, "mm", "b")]
    for life, (mode, stamp, x, unit, note) in enumerate(lives):
        values = {"mode": mode, "stamp": stamp, "note": note, f"life{life}": 1.0}
        members = {name: trainline.Property(it) for name, it in values.items()}
        lab = type(
            "Lab", (device_halls.Measured,), members | {"x": trainline.Property(x, unit=unit)}
        )
        with trainline.Server(hall.cli.config, "lab", lab):
            await_known(run, devices, "LAB", f"life{life}")
    data = end(run, devices, tmp_path)
    kept = {"mode": "fast", "mode-1": 1.5, "stamp": 0.5, "stamp-1": 2**60 + 1}
    for name, value in (kept | {"x": 4, "x-1": 4000, "note": "b"}).items():
        assert known_values(data, "LAB", name) == {value}


def test_no_integer_is_rounded_when_runs_are_joined(rig, tmp_path):
    hall, devices = device_halls.start(rig, LAB + device_halls.counters(2, 0))
    runs, large = [], 2**60 + 1
    with trainline.Server(hall.cli.config, "lab", Lab):
        for stamp in 1, large, -large:
            devices["LAB"].stamp = stamp
            run = devices.start_run()
            await_known(run, devices, "LAB", "note")
            runs.append(end(run, devices, tmp_path / str(run.number)))
    assert known_values(runs[1].union(runs[2]), "LAB", "stamp") == {large, -large}
    joined = runs[0].union(runs[1])
    assert set(joined["LAB", "stamp.exact"].ndarray().tolist()) - {-(2**63)} == {1, large}
    with pytest.raises(OSError, match="conversion"):
        joined["LAB", "stamp"].ndarray()


def test_an_array_of_one_is_not_repeated_when_runs_are_joined(rig, tmp_path):
    hall, devices = device_halls.start(rig, LAB + device_halls.counters(2, 0))
    runs = []
    with trainline.Server(hall.cli.config, "lab", Lab):
        for trace in [1, 2], [7]:
            devices["LAB"].trace = trace
            run = devices.start_run()
            await_known(run, devices, "LAB", "note")
            runs.append(end(run, devices, tmp_path / str(run.number)))
    joined = runs[0].union(runs[1])["LAB", "trace"].ndarray()
    assert 7 in joined[:, 0] and 7 not in joined[:, 1]


def test_a_frozen_motors_state_is_not_known_to_be_on(rig, monkeypatch, tmp_path):
    database, table = record("motor", "M", **MOTOR_FIELDS), MOTOR_TABLE + "record = true\n"
    ioc, _, devices = start_beamline(rig, monkeypatch, database, table)
    await_value(devices["D"], "state", "ON")
    run = devices.start_run()
    await_known(run, devices, "D", "actualPosition")
    with frozen(ioc.process):
        froze = devices.train_id()
        wait_for("the gateway to notice", lambda: devices["D"].state == "ERROR")
        data = end(run, devices, tmp_path)
    assert "ON" in known_values(data, "D", "state")
    assert "ON" not in known_values(data, "D", "state", froze)


GROWTH_KB = """
import re, sys, trainline
peak = lambda: int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
run, before = trainline.connect(sys.argv[1]).run(1), peak()
run.fetch(sys.argv[2])
print(peak() - before)
"""


def test_a_fetch_does_not_hold_a_copy_of_an_array_for_each_train(rig, tmp_path):
    class Lab(trainline.Driver):
        table = trainline.Setting([1.0] * 8000)

    sizes = {"modules": 1, "frames": 1, "builders": 1, "storage": 2}
    spec = rig.spec(rate_hz=200, trains_per_file=256, extra_toml=LAB, **sizes)
    hall = rig.start(spec, dark=False)
    with trainline.Server(hall.cli.config, "lab", Lab):
        hall.cli("run", "start", "--trains", 1500, "--wait").ok()
    path = f"PYTHONPATH={device_halls.BUILD / 'python'}"
    argv = ["env", path, sys.executable, "-c", GROWTH_KB, hall.cli.config, tmp_path / "out"]
    assert int(subprocess.check_output(argv, timeout=60)) < 1500 * 64 / 2
