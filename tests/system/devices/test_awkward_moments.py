"""A stop, a move, an unlock and Ctrl-C, each at a moment when something else is unsettled."""

import signal
from contextlib import suppress
from threading import Timer

import device_halls
import pytest
from device_halls import SERVERS, await_value, trainline
from epics.test_epics_truth import start_motor
from live.test_stream_accounts import with_motor

from devices.test_moved_devices import PLACED
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_a_device_can_be_stopped_while_the_server_that_it_is_to_move_to_is_down(rig):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    devices.set("X", "targetPosition", 90)
    edited = hall.cli.config.with_name("edited.toml")
    edited.write_text(hall.cli.config.read_text().replace(*map(PLACED, SERVERS[:2])))
    faults.kill(hall, SERVERS[1])
    trainline.connect(edited, timeout=20).call("X", "stop").wait()
    await_value(devices["X"], "state", "ON")


def test_an_epics_move_begins_only_after_the_stop_before_it(rig, monkeypatch):
    ioc, motor = start_motor(rig, monkeypatch, VELO=0.5, DLY=2)
    motor.set("targetPosition", 7, timeout=60)
    wait_for("motion", lambda: float(ioc.get("M.RBV")) > 0)
    motor.set("targetPosition", -7, timeout=60)  # A stop takes a while if it is turning round.
    stop = motor.stop(timeout=60)
    motor.set("targetPosition", 0, timeout=60).wait(60)
    stop.wait(60)


def test_an_unlock_that_found_no_server_can_be_repeated(rig):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    devices["X"].lock("mine", 3600)
    faults.kill(hall, SERVERS[0])
    devices.timeout = 0.5
    with pytest.raises((trainline.Refused, trainline.Unknown)):
        devices["X"].unlock()
    devices.timeout = 60
    hall.revive(SERVERS[0])
    assert devices["X"].lockedBy == "mine"
    devices["X"].unlock()
    assert devices["X"].lockedBy == ""


def test_ctrl_c_takes_no_train_from_a_stream(rig):
    class Impatient(Exception):
        pass

    def interrupt(_, frame):
        if frame.f_code is type(stream).poll.__code__:
            raise Impatient

    _, connection = with_motor(rig)
    with connection.stream(max_lag=60) as stream:
        run, trains = connection.start_run(10).wait(), []

        def has_all():
            # The signal comes while `poll` waits.
            timer = Timer(0.001, signal.raise_signal, [signal.SIGUSR1])
            timer.start()
            with suppress(Impatient):
                trains.extend(filter(None, [stream.poll(1)]))
            timer.join()
            return len(trains) + stream.skipped == run.complete + run.partial + run.lost

        rig.stack.callback(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, interrupt))
        wait_for("every train", has_all, 30, 0)
