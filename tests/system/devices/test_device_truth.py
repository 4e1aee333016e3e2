"""A reply says what the driver did, whatever holds up the server."""

import math
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import device_halls
import pytest
from device_halls import MOTOR, SERVERS, await_value, trainline

from devices.test_python_devices import table
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import wait_for


def test_a_stop_reaches_its_driver_while_the_disk_takes_no_write(rig):
    disks = SlowDisks(rig.folder)
    _, devices = device_halls.start(rig, wrappers={SERVERS[0]: disks.wrapper(SERVERS[0])})
    motor = devices[MOTOR]
    motor.set("speed", 0.01)
    motor.set("targetPosition", 50)
    with ThreadPoolExecutor() as pool, disks.capped(SERVERS[0], 1):
        began = motor.actualPosition
        wait_for("a second of motion", lambda: motor.actualPosition > began + 0.01)
        assert motor.state == "MOVING"
        stop = pool.submit(motor.call, "stop", timeout=120)
        await_value(motor, "state", "ON")
    stop.result().wait()


HOGGING = """
import ctypes, os, sys, trainline

class Camera(trainline.Driver):
    @trainline.command
    def expose(self):
        ctypes.PyDLL(None).system(sys.argv[2].encode())  # Keeps the interpreter's lock.

class Stage(trainline.Driver):
    target = trainline.Target(0.0)

    def set_target(self, where): pass

    @trainline.command
    def stop(self): pass

trainline.serve(sys.argv[1], "lab", Camera, Stage)
"""


def test_a_move_that_waited_for_the_interpreter_obeys_its_deadline_and_a_stop(rig, tmp_path):
    hall, devices = device_halls.start(
        rig, table("CAMERA", "Camera") + table("STAGE/{n}", "Stage", "count = 2")
    )
    late, stopped = devices.devices("STAGE/*")
    busy = tmp_path / "busy"
    hog = f"touch '{busy}'; while [ -e '{busy}' ]; do sleep 0.1; done"
    program = device_halls.python(HOGGING, hall.cli.config, hog)
    rig.stack.enter_context(program)
    rig.stack.callback(program.kill)
    for device in devices.devices():
        wait_for("it", lambda it=device: '"ON"' in hall.cli("get", it.name, "state").out)
    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(devices["CAMERA"].call, "expose", timeout=120)
            wait_for("the exposure", busy.exists)
            move = pool.submit(stopped.set, "target", 5, timeout=120)
            with pytest.raises((trainline.Unknown, trainline.Refused)):
                late.set("target", 5, timeout=1)
            await_value(stopped, "state", "UNKNOWN")
            with suppress(trainline.Unknown):
                stopped.call("stop")
        finally:
            busy.unlink(missing_ok=True)
    assert isinstance(move.exception(), trainline.Refused)
    late.call("stop")
    assert (late.target, stopped.target) == (0, 0)


class Stepper(trainline.Driver):
    position, gain = trainline.Property(0.0), trainline.Property(1.0)
    offsets = trainline.Property([0.0])
    target = trainline.Target()
    released = threading.Event()

    def set_target(self, where):
        if where < 0:
            raise trainline.Refusal("the brake is on")
        while True:
            yield 0.1

    @trainline.command
    def home(self):
        yield 0
        self.released.wait(60)

    @trainline.command
    def slip(self):
        self.position, self.gain, self.offsets = None, -math.inf, [0.1, math.nan, math.inf]
        for name in ("position", "gain", "offsets"):
            self.remember(name)


@pytest.fixture
def lab(rig):
    hall, devices = device_halls.start(rig, table("S", "Stepper"))
    return lambda: trainline.Server(hall.cli.config, "lab", Stepper), devices["S"]


def test_remembered_values_come_back_as_they_were(lab):
    server, stepper = lab
    with server():
        stepper.slip()
    with server():
        assert (stepper.position, stepper.gain) == (None, -math.inf)
        assert repr(stepper.offsets) == "[0.1, nan, inf]"


def test_a_refusal_that_has_ended_a_move_is_not_reported_as_harmless(lab):
    server, stepper = lab
    with server():
        with pytest.raises(trainline.Failed, match="brake"):
            stepper.set("target", -1)
        stepper.set("target", 1)
        with pytest.raises(trainline.Unknown, match="ended the command before it"):
            stepper.set("target", -1)


def test_the_state_is_right_after_a_step_that_blocked(lab):
    server, stepper = lab
    Stepper.released.clear()
    with server():
        homing = stepper.home()
        await_value(stepper, "state", "UNKNOWN")
        Stepper.released.set()
        homing.wait()
        await_value(stepper, "state", "ON")


def test_a_blocked_driver_keeps_no_other_from_closing(rig):
    polling, released, closed = (threading.Event() for _ in range(3))

    class Gauge(trainline.Driver):
        def poll(self):
            polling.set()
            released.wait(60)

    class Heater(trainline.Driver):
        def close(self):
            closed.set()
            released.set()

    rig.stack.callback(released.set)
    hall, _ = device_halls.start(rig, table("G", "Gauge") + table("H", "Heater"))
    with trainline.Server(hall.cli.config, "lab", Gauge, Heater):
        assert polling.wait(60)
    assert closed.is_set()


def test_a_close_that_hangs_keeps_no_other_from_closing(rig):
    all_are_closing, met = threading.Barrier(5), []

    class Gauge(trainline.Driver):
        def close(self):
            met.append(all_are_closing.wait(30))

    hall, _ = device_halls.start(rig, table("G/{n}", "Gauge", "count = 5"), modules=1)
    with trainline.Server(hall.cli.config, "lab", Gauge):
        pass
    assert len(met) == 5


def test_ctrl_c_takes_no_event_from_a_subscription(rig):
    hall, _ = device_halls.start(rig, device_halls.counters(1, 20))
    script = """
import signal, sys, trainline
signal.signal(signal.SIGALRM, signal.default_int_handler)
events, seen = trainline.connect(sys.argv[1]).subscribe("*", properties=["count"]), []
while len(seen) < 40:
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.23)
        seen.extend(events)
    except KeyboardInterrupt:
        pass
print([b for a, b in zip(seen, seen[1:]) if a.kind == b.kind == "change" and b.value > a.value + 1])
"""
    with device_halls.python(script, hall.cli.config) as program:
        assert program.stdout.read() == "[]\n"


def test_other_drivers_go_on_while_a_drivers_thread_publishes_a_setting(rig):
    publishing = threading.Event()

    class Supply(trainline.Driver):
        volts = trainline.Setting(0)

        def __init__(self):
            self.closed = threading.Event()
            threading.Thread(target=self.follow).start()

        def follow(self):
            with suppress(RuntimeError):  # It is closed in the middle of this.
                while not self.closed.wait(0.001):
                    publishing.set()
                    self.volts += 1
                    publishing.clear()

        def close(self):
            self.closed.set()

    class Witness(trainline.Driver):
        has_run_meanwhile = trainline.Property(False)
        poll_s = 0.001

        def poll(self):
            self.has_run_meanwhile |= publishing.is_set()

    hall, devices = device_halls.start(rig, table("S", "Supply") + table("W", "Witness"), modules=1)
    devices.timeout = 60
    rig.stack.callback(sys.setswitchinterval, sys.getswitchinterval())
    sys.setswitchinterval(1000)  # A thread keeps the interpreter until it gives it up.
    with trainline.Server(hall.cli.config, "lab", Supply, Witness):
        await_value(devices["W"], "has_run_meanwhile", True)
