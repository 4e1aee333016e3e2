"""Device classes in Python, over the C++ device server."""

import asyncio
import datetime
import functools
import itertools
import math
import os
import queue
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import device_halls
import numpy as np
import pytest
from device_halls import await_value, trainline
from extra_data import RunDirectory

from trainline_check.rig.waiting import wait_for

EXAMPLE = Path(__file__).resolve().parents[3] / "examples/devices/heater.py"


def table(name, device_class, keys=""):
    return f'[[devices]]\nname = "{name}"\nclass = "{device_class}"\nserver = "lab"\n{keys}\n'


@contextmanager
def example(hall):
    shutil.copy(hall.cli.config, hall.folder / "trainline.toml")
    environment = os.environ | {"PYTHONPATH": str(device_halls.BUILD / "python")}
    with subprocess.Popen([sys.executable, EXAMPLE], cwd=hall.folder, env=environment) as process:
        try:
            wait_for("the heater", lambda: '"ON"' in hall.cli("get", "HEATER", "state").out)
            yield process
        finally:
            process.terminate()


def test_the_example_is_steered_recorded_and_restarted_like_any_device(rig, tmp_path):
    hall, devices = device_halls.start(rig, table("HEATER", "Heater", "record = true"))
    heater = devices["HEATER"]
    with example(hall) as process:
        assert hall.cli("set", "HEATER", "target", 501).code == 2
        heater.rate = 500
        hall.cli("set", "HEATER", "target", 450, "--wait").ok()
        assert (heater.temperature, heater.state, heater.alarm) == (450, "ON", "warning")
        run = devices.start_run(5).wait()
        stored = RunDirectory(run.fetch(tmp_path / "fetched"))["HEATER", "temperature"]
        assert list(stored.ndarray()) == [450] * 5 and stored.units == "K"

        heater.rate = 0.01
        first, second = heater.set("target", 250), heater.set("target", 260)
        assert heater.state == "MOVING"
        heater.stop()
        for move, cause in [(first, "replaced"), (second, "stopped")]:
            with pytest.raises(trainline.Interrupted, match=cause):
                move.wait()
        assert heater.state == "ON" and heater.target == heater.temperature < 450
        process.kill()
    with example(hall) as process:
        assert (heater.rate, heater.target, heater.temperature) == (0.01, None, 293)
    assert process.returncode == 0


closed, let_go = queue.SimpleQueue(), threading.Event()


class Probe(trainline.Driver):
    """Tries what a driver can do."""

    poll_s = 0.01
    polls = trainline.Property(0)
    curve = trainline.Property(list)
    port = trainline.Property(int)
    label = trainline.Setting("")

    def __init__(self, port):
        self.port = port + self.index

    def poll(self):
        self.polls += 1

    def close(self):
        closed.put(self.name)

    def set_label(self, label):
        if label == "no":
            raise trainline.Refusal("the hardware said no")

    @trainline.command
    def sample(self, count: int):
        """From a thread."""
        threading.Thread(target=setattr, args=[self, "curve", np.arange(count)]).start()

    @trainline.command(allowed_in=["OFF"])
    def never(self):
        pass

    @trainline.command
    def block(self):
        let_go.wait(60)

    @trainline.command
    def burn(self):
        yield 0
        raise OSError("the cable is out")


def test_drivers_publish_refuse_block_and_fail_without_harm_to_each_other(rig):
    hall, devices = device_halls.start(rig, table("PROBE/{n}", "Probe", "count = 2\nport = 5025"))
    first, second = devices.devices()
    with trainline.Server(hall.cli.config, "lab", Probe):
        assert (first.port, second.port, first.curve) == (5025, 5026, None)
        assert first.schema["commands"]["sample"]["help"] == "From a thread."
        hall.cli("call", first.name, "sample", 3).ok()
        await_value(first, "curve", [0, 1, 2])
        with pytest.raises(trainline.Failed, match="said no"):
            first.label = "no"
        with pytest.raises(trainline.Refused, match="OFF"):
            first.never()
        with pytest.raises(trainline.Invalid, match="integer"):
            first.sample(1.5)

        with pytest.raises(trainline.Unknown):
            first.block(timeout=1)
        polls = second.polls
        wait_for("polls", lambda: second.polls > polls)
        let_go.set()

        with pytest.raises(trainline.Interrupted, match="OSError: the cable is out"):
            second.burn().wait()
        assert (second.state, closed.get(timeout=20)) == ("ERROR", second.name)
        second.reset()
        second.label = "é"

        twin = trainline.Server(hall.cli.config, "lab", Probe, folder=hall.folder / "twin")
        with pytest.raises(trainline.Failed, match="already drives"), twin:
            pass
    assert {closed.get(timeout=20) for _ in range(2)} == {first.name, second.name}


class Polling:
    poll_s = 0.01

    def poll(self):
        yield 0.01
        self.polls += 1

    def close(self):
        yield 0.01
        closed.put("polling")


class Stage(trainline.Driver):
    polls = trainline.Property(0)
    done = trainline.Property("")

    @trainline.command
    def home(self):
        self.done = "the base's home"


def plainly(method):
    return functools.wraps(method)(lambda *arguments: method(*arguments))


class Gantry(Stage, Polling):
    tables = queue.SimpleQueue()
    speed = trainline.Setting(1.0)

    def __init__(self, **keys):
        self.tables.put(keys)

    @plainly
    async def set_speed(self, speed):
        await asyncio.sleep(0.01)
        self.done = f"speed {speed}"

    def home(self):
        return itertools.chain(self.step("x"), self.step("y"))

    def step(self, axis):
        yield 0.01
        self.done = axis

    @trainline.command
    def defer(self, seconds, *, axis: str):
        self.after(seconds, functools.partial(self.step, axis))


def test_all_that_a_driver_defines_or_inherits_runs_with_its_table_as_written(rig):
    keys = """axes = ["x", "y"]
    link = { port = 5025, host = "stage" }
    serial = 12345678901234567
    gain = 2.0
    reach = inf
    serviced = 2026-03-01"""
    hall, devices = device_halls.start(rig, table("GANTRY", "Gantry", keys))
    gantry = devices["GANTRY"]
    with trainline.Server(hall.cli.config, "lab", Gantry):
        assert repr(Gantry.tables.get(timeout=20)) == repr(
            {
                "axes": ["x", "y"],
                "link": {"port": 5025, "host": "stage"},
                "serial": 12345678901234567,
                "gain": 2.0,
                "reach": math.inf,
                "serviced": datetime.date(2026, 3, 1),
            }
        )
        wait_for("polls at the later base's pace", lambda: gantry.polls > 40)
        hall.cli("set", "GANTRY", "speed", 3).ok()
        assert gantry.done == "speed 3.0"
        gantry.home().wait()
        assert gantry.done == "y"
        gantry.defer(0.01, "z")
        await_value(gantry, "done", "z")
    assert "polling" in iter(lambda: closed.get(timeout=20), None)


async def waits(self, *_):
    pass


async def waits_and_yields(self, *_):
    yield 0.1


def yields(self):
    yield 0.1


def setting(**members):
    return {"rate": trainline.Setting(), **members}


@pytest.mark.parametrize(
    ("members", "cause"),
    [
        (setting(set_rate=waits), "set_rate is async"),
        (setting(set_rate=waits_and_yields), "set_rate is async"),
        (setting(set_rate=plainly(waits_and_yields)), "set_rate is async"),
        (setting(set_rate=staticmethod(waits)), "set_rate is async"),
        (setting(set_rate=lambda self: 0), r"must take \(self, value\)"),
        (setting(set_rat=lambda self, value: 0), "did you mean set_rate"),
        ({"set_polls": lambda self, value: 0}, "polls is no Setting"),
        ({"poll": waits}, "poll is async"),
        ({"close": waits_and_yields}, "close is async"),
        ({"home": waits}, "home is async"),
        ({"home": lambda self, *axes: 0}, "must name each"),
        ({"__init__": yields}, "__init__ cannot yield"),
        ({"polls": 5}, "hides a Property of Stage"),
        (dict.fromkeys("ab", trainline.Setting()), "one object"),
    ],
)
def test_what_could_never_run_is_refused_when_its_class_is_loaded(rig, members, cause):
    config = rig.configure(device_halls.spec(rig, table("A", "Bad"))).cli.config
    with pytest.raises(trainline.Invalid, match=cause):
        trainline.Server(config, "lab", type("Bad", (Stage,), members))


@pytest.mark.parametrize(
    ("server", "keys", "members", "cause"),
    [
        ("lab", "prot = 1", {}, "prot"),
        ("labs", "", {}, 'server = "labs"'),
        ("lab", "", {"aim": trainline.Target()}, "set_aim"),
        ("lab", "", {"state": trainline.Property()}, "another name"),
        ("lab", "", {"x": trainline.Setting(5, limits=(0, 1))}, "out of range"),
        ("lab", "", {"x": trainline.Setting(allowed_in=["IDLE"])}, "no state"),
    ],
)
def test_a_bad_class_or_table_is_refused_with_its_cause(rig, server, keys, members, cause):
    config = rig.configure(device_halls.spec(rig, table("A", "Bad", keys))).cli.config
    with pytest.raises(trainline.Invalid, match=cause):
        trainline.Server(config, server, type("Bad", (trainline.Driver,), members))


HANGS_IN_CLOSE = """
import sys, time, trainline

class Gauge(trainline.Driver):
    def close(self):
        print("closing", flush=True)
        time.sleep(600)

trainline.serve(sys.argv[1], "lab", Gauge)
"""


def test_a_second_signal_ends_a_program_whose_driver_hangs_in_close(rig):
    hall, devices = device_halls.start(rig, table("G", "Gauge"), modules=1)
    devices.timeout = 60
    with device_halls.python(HANGS_IN_CLOSE, hall.cli.config) as program:
        try:
            await_value(devices["G"], "state", "ON")
            program.terminate()
            assert "closing\n" in program.stdout
            time.sleep(3.5)
            program.terminate()
            assert program.wait(20) == -signal.SIGTERM
        finally:
            program.kill()
