"""A run knows a value only for the time that its source has vouched for."""

import json
import subprocess
import threading
import time

import device_halls
import numpy as np
import pytest
from device_halls import await_value, trainline
from udp_scenes import Scenes, level

from devices.test_device_recording import await_trains
from devices.test_python_devices import table
from devices.test_recorded_truth import await_known, end, known_values
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("faulty", [False, True])
def test_a_real_detectors_trains_have_the_last_change_before_their_triggers(rig, tmp_path, faulty):
    class Counter(trainline.Driver):
        count = trainline.Property(0)
        poll_s = 0.001

        def poll(self):
            self.count += 1

    detector = Scenes(rig, level(3000), toml=table("C", "Counter", "record = true"), modules=2)
    hall = detector.hall
    devices = trainline.connect(hall.cli.config, timeout=60)
    with trainline.Server(hall.cli.config, "lab", Counter):
        run = devices.start_run()
        await_known(run, devices, "C", "count")
        if faulty:
            faults.pause(hall, 1, *hall.spec.nodes("frontend"))
            faults.pause(hall, 1, *hall.spec.nodes("builder"))
            for role in "frontend", "control":
                faults.kill(hall, *hall.spec.nodes(role))
                hall.revive(*hall.spec.nodes(role))
            await_known(run, devices, "C", "count", after=devices.train_id())
        data = end(run, devices, tmp_path / "fetched")
        changes = [it for it in devices["C"].history("count") if it.value is not None]
    stored, known = (data["C", key].ndarray() for key in ("count", "count.known"))
    triggers = data.train_timestamps().astype("int64") / 1e9
    # Python's times are rounded. Measured ones can fall, and values never go back with them.
    times = [it.time for it in changes]
    least = np.searchsorted(times, triggers - 1e-6) - 1
    most = np.searchsorted(times, np.maximum.accumulate(triggers) + 1e-6) - 1
    assert known.any()
    for train in np.flatnonzero(known):
        assert changes[least[train]].value <= stored[train] <= changes[most[train]].value


def test_a_driver_that_hangs_just_after_a_slow_step_is_unknown(rig):
    stepped, released = threading.Event(), threading.Event()

    class Stage(trainline.Driver):
        target = trainline.Target()
        poll_s = 0.05
        is_dead = False

        def poll(self):
            if self.is_dead:
                released.wait(120)

        def set_target(self, _):
            yield 0.1
            stepped.wait(120)
            self.is_dead = True

    hall, devices = device_halls.start(rig, table("S", "Stage"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Stage):
        try:
            move = devices["S"].set("target", 1)
            await_value(devices["S"], "state", "UNKNOWN")
            stepped.set()
            move.wait()
            await_value(devices["S"], "state", "UNKNOWN")
        finally:
            stepped.set()
            released.set()


def test_a_server_that_is_closing_its_drivers_vouches_for_no_value(rig, tmp_path):
    began = []

    class Gauge(device_halls.Measured):
        pressure = trainline.Property(2.0)

        def close(self):
            began.append(devices.train_id())
            self.state = "OFF"
            await_trains(run, devices, 30)

    hall, devices = device_halls.start(rig, table("G", "Gauge", "record = true"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Gauge):
        run = devices.start_run()
        await_known(run, devices, "G", "pressure")
    data = end(run, devices, tmp_path)
    assert data.train_ids[-1] >= began[0] + 30
    assert not known_values(data, "G", "pressure", began[0])


@pytest.mark.parametrize("hangs_in", ["poll", "command"])
def test_no_train_has_a_value_from_before_a_call_that_hangs(rig, tmp_path, hangs_in):
    unplugged, released, hung = threading.Event(), threading.Event(), []

    class Gauge(device_halls.Measured):
        pressure = trainline.Property(2.0)
        poll_s = 0.05

        def poll(self):
            if unplugged.is_set():
                self.ask()

        @trainline.command
        def ask(self):
            hung.append(time.time())
            released.wait(120)

    hall, devices = device_halls.start(rig, table("G", "Gauge", "record = true"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Gauge):
        try:
            run = devices.start_run()
            await_known(run, devices, "G", "pressure")
            unplugged.set() if hangs_in == "poll" else hall.cli("call", "G", "ask")
            await_value(devices["G"], "state", "UNKNOWN")
            data = end(run, devices, tmp_path)
        finally:
            released.set()
    # On a crowded machine, an earlier poll may have been slow.
    late = next(row.train_id for row in run.ledger() if row.triggered_at > hung[0] + 1)
    assert not known_values(data, "G", "pressure", late)


@pytest.mark.parametrize("blocks_in", ["command", "command that publishes", "close"])
def test_no_train_has_a_value_from_before_a_call_that_took_long(rig, tmp_path, blocks_in):
    calls = []

    def block():
        began = time.time()
        time.sleep(2)  # Its state is UNKNOWN only after 3 s.
        calls.append((began, time.time()))

    class Gauge(device_halls.Measured):
        pressure = trainline.Property(2.0)

        @trainline.command
        def ask(self):
            if blocks_in == "close":
                return self.after(0, lambda: 1 / 0)
            block()
            if blocks_in == "command that publishes":
                self.pressure = 3

        def close(self):
            if blocks_in == "close" and not calls:
                block()

    hall, devices = device_halls.start(rig, table("G", "Gauge", "record = true"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Gauge):
        run = devices.start_run()
        await_known(run, devices, "G", "pressure")
        devices["G"].ask()
        if blocks_in == "close":
            await_value(devices["G"], "state", "ERROR")
            devices["G"].reset().wait()
        await_known(run, devices, "G", "pressure", after=devices.train_id())
        data = end(run, devices, tmp_path)
    ((began, ended),) = calls
    rows = zip(run.ledger(), data["G", "pressure.known"].ndarray(), strict=True)
    during = [known for row, known in rows if began + 0.5 < row.triggered_at < ended]
    assert during and not any(during)


def test_the_history_has_no_value_for_the_time_of_a_call_that_hangs(rig):
    released, hung = threading.Event(), []

    class Gauge(device_halls.Measured):
        pressure = trainline.Property(2.0)

        @trainline.command
        def ask(self):
            hung.append(time.time())
            released.wait(120)

    def at(moment):
        return [gauge.history(it, moment, moment)[0].value for it in ("state", "pressure")]

    hall, devices = device_halls.start(rig, table("G", "Gauge"), modules=1)
    devices.timeout = 60
    gauge = devices["G"]
    with trainline.Server(hall.cli.config, "lab", Gauge):
        try:
            await_value(gauge, "state", "ON")
            hall.cli("call", "G", "ask", "--timeout", 10)
            await_value(gauge, "state", "UNKNOWN")
            wait_for("its history", lambda: at(hung[0] + 0.01) == ["UNKNOWN", None])
        finally:
            released.set()
        wait_for("its return", lambda: at(time.time()) == ["ON", 2])


def test_watch_has_no_value_for_the_time_of_a_call_that_hangs(rig, tmp_path):
    released, hung = threading.Event(), []

    class Gauge(device_halls.Measured):
        pressure = trainline.Property(2.0)

        @trainline.command
        def ask(self):
            hung.append(time.time())
            released.wait(120)

    def watch(name):
        with open(tmp_path / name, "wb") as out:
            process = subprocess.Popen(hall.cli.argv("watch", "G"), stdout=out, env=hall.cli.env)
        rig.stack.callback(process.wait)
        rig.stack.callback(process.kill)

    def last(name, wanted):
        lines = map(json.loads, (tmp_path / name).read_text().split("\n")[:-1])
        return {it.get("property"): it for it in lines}.get(wanted, {"value": "not yet"})

    def await_shown(name, state, pressure):
        wait_for(
            f"{name} to show {state} and {pressure}",
            lambda: [last(name, it)["value"] for it in ("state", "pressure")] == [state, pressure],
        )

    hall, devices = device_halls.start(rig, table("G", "Gauge"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Gauge):
        try:
            await_value(devices["G"], "state", "ON")
            watch("early")
            await_shown("early", "ON", 2)
            hall.cli("call", "G", "ask", "--timeout", 10)
            await_shown("early", "UNKNOWN", None)
            assert last("early", "pressure")["time"] < hung[0] + 0.001
            watch("late")
            await_shown("late", "UNKNOWN", None)
        finally:
            released.set()
        for name in ("early", "late"):
            await_shown(name, "ON", 2)


def test_the_history_has_no_reading_of_a_driver_that_has_failed(rig):
    class Gauge(device_halls.Measured):
        pressure = trainline.Property(2.0)
        gain = trainline.Setting(5.0)

        @trainline.command
        def ask(self):
            raise OSError("the cable is out")

    def at(moment):
        return [gauge.history(it, moment, moment)[0].value for it in ("state", "pressure", "gain")]

    hall, devices = device_halls.start(rig, table("G", "Gauge"), modules=1)
    devices.timeout = 60
    gauge = devices["G"]
    with trainline.Server(hall.cli.config, "lab", Gauge):
        await_value(gauge, "state", "ON")
        with pytest.raises(trainline.Unknown, match="the cable is out"):
            gauge.ask()
        failed = time.time()
        wait_for("its history", lambda: at(failed) == ["ERROR", None, 5])
        gauge.reset().wait()
        wait_for("its return", lambda: at(time.time()) == ["ON", 2, 5])
        assert at(failed) == ["ERROR", None, 5]


def test_an_instrument_that_is_always_slow_stays_known(rig, tmp_path):
    class Gauge(trainline.Driver):
        polls = trainline.Property(0)
        poll_s = 0

        def poll(self):
            time.sleep(1.5)
            self.polls += 1

    hall, devices = device_halls.start(rig, table("G", "Gauge", "record = true"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Gauge):
        wait_for("a poll", lambda: devices["G"].polls)
        run = devices.start_run()
        await_trains(run, devices, 60)
        data = end(run, devices, tmp_path)
    assert data["G", "polls.known"].ndarray().mean() > 0.6
