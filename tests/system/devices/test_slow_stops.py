"""A stop that takes time is ended by nothing that was given before it."""

import threading
from concurrent.futures import ThreadPoolExecutor

import device_halls
import pytest
from device_halls import trainline

from devices.test_device_order import give
from devices.test_python_devices import table


@pytest.mark.parametrize("earlier", ["setting", "impatient setting", "outdated setting", "reset"])
def test_a_command_that_a_stop_has_overtaken_waits_for_its_end(rig, earlier):
    answers, is_down, steps = threading.Event(), threading.Event(), []

    class Supply(trainline.Driver):
        gain = trainline.Setting(1.0)
        poll_s = 1000

        def poll(self):
            answers.wait(120)
            self.state = "ERROR"

        def set_gain(self, to):
            return iter([0.01]) if to == 2 else None

        @trainline.command
        def stop(self):
            while len(steps) < 20 or not is_down.is_set():
                steps.append(None)
                yield 0.05

    def act(timeout):
        if earlier == "reset":
            return devices.call("S", "reset", timeout=timeout)
        return devices.set("S", "gain", 2, timeout=8 if "impatient" in earlier else timeout)

    hall, devices = device_halls.start(rig, table("S", "Supply"), modules=1)
    other = trainline.connect(hall.cli.config, timeout=60)["S"]
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Supply), ThreadPoolExecutor() as pool:
        try:
            assert devices["S"].gain == other.gain
            command = give(pool, act)
            stop = give(pool, other.call, "stop")
            answers.set()
            if earlier == "impatient setting":
                assert isinstance(command.exception(), trainline.Refused | trainline.Unknown)
            if earlier == "outdated setting":
                stop.result()
                other.set("gain", 3).wait()
        finally:
            answers.set()
            is_down.set()
        stop.result().wait()
        if earlier == "outdated setting":
            assert isinstance(command.exception(), trainline.Refused)
        elif earlier != "impatient setting":
            command.result().wait()
        assert other.gain == {"setting": 2, "outdated setting": 3}.get(earlier, 1)


def test_a_reset_that_waits_behind_a_stop_ends_no_later_move(rig):
    answers, arrives = threading.Event(), threading.Event()

    class Stage(trainline.Driver):
        poll_s = 1000

        def poll(self):
            answers.wait(120)
            self.state = "ERROR"

        @trainline.command
        def park(self):
            while not arrives.is_set():
                yield 0.05

        @trainline.command
        def stop(self):
            self.state = "ON"
            while True:
                yield 0.05

    hall, devices = device_halls.start(rig, table("S", "Stage"), modules=1)
    other = trainline.connect(hall.cli.config, timeout=60)["S"]
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Stage), ThreadPoolExecutor() as pool:
        try:
            assert devices["S"].lockedBy == other.lockedBy
            reset = give(pool, lambda timeout: devices.call("S", "reset", timeout=timeout))
            stop = give(pool, other.call, "stop")
            answers.set()
            stop.result()
            move = other.call("park")
            assert isinstance(reset.exception(), trainline.Refused)
        finally:
            answers.set()
            arrives.set()
        move.wait()


def test_a_stop_that_refuses_after_it_has_ended_a_move_is_not_called_failed(rig):
    class Stage(trainline.Driver):
        target = trainline.Target()

        def set_target(self, _):
            while True:
                yield 0.05

        @trainline.command
        def stop(self):
            raise trainline.Refusal("the brake is stuck")
            yield

    hall, devices = device_halls.start(rig, table("S", "Stage"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Stage):
        devices["S"].set("target", 1)
        with pytest.raises(trainline.Unknown, match="has ended the command before it"):
            devices["S"].stop()
        with pytest.raises(trainline.Failed):
            devices["S"].stop()
