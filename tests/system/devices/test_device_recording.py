"""Devices' values and the ledger in a run's files, and scans from Python."""

import os
import subprocess
import sys
import threading

import device_halls
import expect
import numpy as np
import pytest
from bluesky import RunEngine
from bluesky.plans import scan
from bluesky.utils import FailedStatus, RunEngineInterrupted
from device_halls import MOTOR, OTHER_MOTOR, SERVERS, VALVE, await_value, plugged, trainline
from extra_data import RunDirectory
from extra_data.components import AGIPD1M

from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock

LEDGER = "HLS_DAQ/LEDGER/0:output"


def open_run(run, folder):
    # The validator forks, and a child that is forked beside a polling driver can hang in Python.
    argv = [sys.executable, "-m", "extra_data.validation", run.fetch(folder)]
    subprocess.run(argv, check=True)
    return RunDirectory(folder)


def await_trains(run, hall, count):
    """Until `count` more trains have been triggered and decided."""
    last = hall.train_id() + count
    next(row for row in run.follow() if row.train_id >= last)


def values_by_history(device, name, ledger):
    history = device.history(name)
    times = [reading.time for reading in history]
    return [history[np.searchsorted(times, row.triggered_at, "right") - 1].value for row in ledger]


def test_each_train_has_the_values_at_its_trigger_despite_lost_nodes(rig, tmp_path):
    hall, devices = device_halls.start(rig)
    run = devices.start_run(50)
    move = devices[MOTOR].set("targetPosition", 40)
    await_trains(run, devices, 15)
    devices[VALVE].open()
    coordinator = next(name for name, node in hall.cli.status().items() if node.get("coordinator"))
    faults.kill(hall, coordinator)
    move.wait()
    run = run.wait()
    faults.kill(hall, "storage-1")

    data, ledger = open_run(run, tmp_path / "fetched"), run.ledger()
    assert data.train_ids == list(range(run.first_train, run.last_train + 1))
    positions = data[MOTOR, "actualPosition"]
    assert list(positions.ndarray()) == values_by_history(devices[MOTOR], "actualPosition", ledger)
    assert len(set(positions.ndarray())) > 20 and positions.units == "mm"
    assert data.get_run_value(MOTOR, "actualPosition") == positions.ndarray()[0]
    assert list(data[VALVE, "isOpen"].ndarray()) == values_by_history(
        devices[VALVE], "isOpen", ledger
    )
    assert data.control_sources == {MOTOR, OTHER_MOTOR, VALVE}
    assert data[VALVE].keys(inc_timestamps=False) >= {"isOpen", "state"}
    assert list(data[LEDGER, "ledger.outcome"].ndarray()) == [row.outcome for row in ledger]
    assert AGIPD1M(data).train_ids == data.train_ids
    run.fetch(tmp_path / "fetched")  # Again, into the same folder.


def test_a_device_that_falls_silent_is_warned_of_and_its_values_are_marked_unknown(rig, tmp_path):
    hall, devices = device_halls.start(rig)
    devices[OTHER_MOTOR].move(1)
    run = devices.start_run()
    await_trains(run, devices, 10)
    died = devices.train_id(faults.kill(hall, SERVERS[1]))
    expect.warning(hall, OTHER_MOTOR, "silent")
    before_restart = devices.train_id()
    hall.revive(SERVERS[1])
    await_trains(run, devices, 25)
    devices.stop_run()
    warnings = hall.cli("run", "wait", run.number).one()["warnings"]

    data = open_run(run, tmp_path / "fetched")
    known = data[OTHER_MOTOR, "actualPosition.known"].ndarray().astype(bool)
    values = data[OTHER_MOTOR, "actualPosition"].ndarray()
    assert known[0] and known[-1]
    assert not known[died + 1 - run.first_train : before_restart + 1 - run.first_train].any()
    assert np.isnan(values[~known]).all() and (values[known] == 1).all()
    assert data[MOTOR, "actualPosition.known"].ndarray().all()
    (warning,) = (text for text in warnings if "ceiling" not in text)  # The replay reaches it.
    assert f"{OTHER_MOTOR} was silent for {(~known).sum()} " in warning


def test_a_motor_whose_server_is_frozen_has_its_true_position_or_none(rig, tmp_path):
    hall, devices = device_halls.start(rig)
    motor, speed = devices[MOTOR], 5
    motor.speed = speed
    run = devices.start_run()
    motor.set("targetPosition", 100)
    began = motor.read("state").time
    for frozen_s in (4, 0.9, 0.4):
        await_trains(run, devices, 15)
        faults.pause(hall, frozen_s, SERVERS[0])
    await_trains(run, devices, 15)
    devices.stop_run()
    data = open_run(run.wait(), tmp_path / "fetched")

    triggers = np.array([row.triggered_at for row in run.ledger()])
    truth = np.clip((triggers - began) * speed, 0, 100)
    known = data[MOTOR, "actualPosition.known"].ndarray().astype(bool)
    behind_s = np.abs(truth - data[MOTOR, "actualPosition"].ndarray())[known] / speed
    # The motor reports every 50 ms, and its server overlooks a pause of under 150 ms.
    assert behind_s.max() < 0.25
    assert known.sum() >= 30 and known[-5:].any()


def test_large_arrays_long_integers_and_odd_names_are_all_stored(rig, tmp_path):
    odd = ["A/../B", "IOC:m1.RBV", "é <b>%s {x}", "INDEX", "RUN/first", "-"]
    tables = plugged("CURVE/{n}", "awkward", "count = 8\nrecord = true")
    tables += "".join(plugged(name, "stage", "record = true") for name in odd)
    _, devices = device_halls.start(rig, tables)
    curves = devices.devices("CURVE/*")
    for n, device in enumerate(curves):
        device.curve = np.arange(8000) + n
    for n, name in enumerate(odd):
        devices[name].serial = 2**62 + n
    run = devices.start_run()
    for step in range(1, 6):
        await_trains(run, devices, 2)
        for device in curves[:6]:
            device.curve = np.arange(8000) * step
    await_trains(run, devices, 10)
    devices.stop_run()
    run.wait()
    assert (run.state, run.complete, run.lost) == ("finished", len(run.ledger()), 0)

    data = open_run(run, tmp_path / "fetched")
    for device in curves:
        expected = values_by_history(device, "curve", run.ledger())
        assert np.array_equal(data[device.name, "curve"].ndarray(), expected)
    for n, name in enumerate(odd):
        assert set(data[name, "serial"].ndarray().tolist()) == {2**62 + n}


def test_the_ledger_file_lists_lost_and_partial_trains(rig, tmp_path):
    hall = rig.start(dark=False)
    runs = trainline.connect(hall.cli.config)
    run = runs.start_run()
    await_trains(run, runs, 5)
    faults.kill(hall, "frontend-2")
    await_trains(run, runs, 2)
    faults.kill(hall, "frontend-0", "frontend-1", "frontend-3")
    await_trains(run, runs, 2)
    runs.stop_run()
    run = run.wait()
    data, rows = open_run(run, tmp_path / "fetched"), hall.cli("ledger", run.number).lines()
    assert {"complete", "partial", "lost"} == {row["outcome"] for row in rows}
    assert not data.control_sources
    assert data.train_ids == [row["train_id"] for row in rows]
    assert list(data[LEDGER, "ledger.missingModules"].ndarray()) == [
        sum(1 << module for module in row["missing_modules"]) for row in rows
    ]
    assert [row.outcome for row in run.ledger()] == [row["outcome"] for row in rows]


def test_bluesky_scans_a_motor_against_the_detector(rig, tmp_path):
    from trainline.bluesky import Detector, Motor

    hall, devices = device_halls.start(rig)
    motor, detector, steps = Motor(devices[MOTOR], "x"), Detector(devices, trains=3), []
    engine = RunEngine()
    engine(scan([detector], motor, -1, 1, 5), {"event": lambda _, doc: steps.append(doc["data"])})

    assert [step["x"] for step in steps] == [-1, -0.5, 0, 0.5, 1]
    data = open_run(detector.run, tmp_path / "fetched")
    positions = dict(zip(data.train_ids, data[MOTOR, "actualPosition"].ndarray(), strict=True))
    for step in steps:
        trains = range(step["detector_first_train"], step["detector_last_train"] + 1)
        assert [positions[train] for train in trains] == [step["x"]] * 3
        assert (step["detector_run"], step["detector_complete"]) == (detector.run.number, 3)

    def stop_the_motor(message):
        if message.command == "wait":
            hall.cli("call", MOTOR, "stop").ok()

    engine.msg_hook = stop_the_motor
    with pytest.raises(FailedStatus):
        engine(scan([detector], motor, 90, 100, 2))
    assert [run.state for run in devices.runs()] == ["finished"] * 2


@pytest.mark.parametrize("way", ["pause", "suspend"])
def test_a_scan_that_is_held_up_during_a_move_resumes_and_finishes(rig, way):
    from trainline.bluesky import Detector, Motor

    _, devices = device_halls.start(rig)
    device, engine, steps = devices[MOTOR], RunEngine(), []
    device.speed = 0.1

    async def hasten():
        device.speed = 100

    def hold_up():
        await_value(device, "state", "MOVING")
        engine.request_pause() if way == "pause" else engine.request_suspend(hasten)

    threading.Thread(target=hold_up).start()
    plan = scan([Detector(devices)], Motor(device, "x"), 10, 12, 3)
    note = {"event": lambda _, doc: steps.append(doc["data"]["x"])}
    if way == "pause":
        with pytest.raises(RunEngineInterrupted):
            engine(plan, note)
        assert device.state == "ON" and device.actualPosition < 10
        device.speed = 100
        engine.resume()
    else:
        engine(plan, note)
    assert steps == [10, 11, 12]


SCAN = """
import sys, trainline
from bluesky import RunEngine
from bluesky.plans import scan
from trainline.bluesky import Detector, Motor
hall = trainline.connect(sys.argv[1])
show = lambda _, doc: print(doc["data"]["detector_first_train"])
RunEngine()(scan([Detector(hall)], Motor(hall[sys.argv[2]]), 5, 15, 3), {"event": show})
"""


def test_a_scan_from_a_machine_whose_clock_is_behind_takes_no_train_of_a_move(rig, tmp_path):
    hall, devices = device_halls.start(rig)
    environment = os.environ | {"PYTHONPATH": str(device_halls.BUILD / "python")}
    argv = [*WrongClock(tmp_path, -3).wrapper, sys.executable, "-c", SCAN, hall.cli.config, MOTOR]
    trains = subprocess.check_output(argv, env=environment, text=True, timeout=120).split()
    data = open_run(devices.runs()[-1], tmp_path / "fetched")
    positions = dict(zip(data.train_ids, data[MOTOR, "actualPosition"].ndarray(), strict=True))
    assert [positions[int(train)] for train in trains] == [5, 10, 15]


def test_a_notebook_can_complete_names_and_show_devices(rig):
    _, devices = device_halls.start(rig)
    assert MOTOR in devices._ipython_key_completions_() and MOTOR in devices
    assert {"targetPosition", "stop", "move"} <= set(dir(devices[MOTOR]))
    assert repr(devices.devices("*/VALVE")) == "[<valve HLS/VALVE>]"
    devices["AWKWARD/0"].label = "<script>"
    assert "&lt;script&gt;" in devices["AWKWARD/0"]._repr_html_()
    with pytest.raises(trainline.Invalid, match="no property"):
        devices[MOTOR].sped = 1


FORKING = """
import gc, os, sys, trainline
hall = trainline.connect(sys.argv[1])
events = hall.subscribe("*")
if os.fork() == 0:
    for use in (events.poll, hall.read, lambda: hall.get("HEATER", "state"), hall.subscribe,
                lambda: trainline.connect(sys.argv[1])):
        try:
            use()
        except trainline.Failed as error:
            print("spawn" in str(error))
    del hall, events, use
    gc.collect()
    sys.exit(0)
print(os.wait()[1], hall.get("HEATER", "state"), bool(events.poll(20)))
"""


def test_a_forked_child_is_refused_and_ends_cleanly(rig):
    hall, _ = device_halls.start(rig)
    environment = os.environ | {"PYTHONPATH": str(device_halls.BUILD / "python")}
    argv = [sys.executable, "-c", FORKING, hall.cli.config]
    output = subprocess.check_output(argv, env=environment, text=True, timeout=60)
    assert output.split() == ["True"] * 5 + ["0", "OFF", "True"]


@pytest.mark.parametrize("rate_hz", [3, 10, 1000])
def test_a_triggers_time_names_its_own_train(rig, rate_hz):
    hall = trainline.connect(rig.configure(rig.spec(synthetic=True, rate_hz=rate_hz)).cli.config)
    for train in range(hall.train_id(), hall.train_id() + 1000):
        as_in_the_ledger = train * round(1e9 / rate_hz) // 1000 / 1e6
        assert (
            hall.train_id(as_in_the_ledger) == train == hall.train_id(as_in_the_ledger - 1e-5) + 1
        )


def test_no_run_starts_that_would_lack_a_newly_recorded_device(rig, tmp_path):
    hall = rig.start(dark=False)
    table = f'\n[[devices]]\nname = "{MOTOR}"\nclass = "motor"\nrecord = true\n'
    hall.cli.config.write_text(hall.cli.config.read_text() + table)
    refusal = hall.cli("run", "start", "--trains", 5)
    assert refusal.code == 3 and "trainline reload" in refusal.err

    hall.cli("up", "--detach").ok()
    run = hall.record(seconds=1)
    run.wait()
    data = RunDirectory(run.fetch(tmp_path / "fetched"))
    assert len(data[MOTOR, "actualPosition"].ndarray()) == 10
