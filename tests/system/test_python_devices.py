"""Device classes in Python, over the C++ device server."""

import os
import queue
import shutil
import subprocess
import sys
import threading
from contextlib import contextmanager
from pathlib import Path

import device_halls
import numpy as np
import pytest
from device_halls import await_value, trainline
from extra_data import RunDirectory

from trainline_check.rig.waiting import wait_for

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/devices/heater.py"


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
