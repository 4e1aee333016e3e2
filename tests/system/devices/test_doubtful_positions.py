"""Saving, comparing, restoring and scanning take nothing for reached that may not be."""

from contextlib import suppress
from functools import partial
from threading import Thread

import device_halls
import pytest
from bluesky import RunEngine
from bluesky import plan_stubs as stubs
from bluesky.utils import FailedStatus
from device_halls import await_value, trainline
from epics.test_epics_truth import MOTOR_TABLE, plain_table, start, writable
from epics_ioc import MOTOR_FIELDS, record

from devices.test_python_devices import table
from devices.test_unreached_values import lab  # noqa: F401
from trainline_check.rig.waiting import wait_for


def test_a_setpoint_that_is_read_back_or_remembered_is_not_thereby_reached(lab):  # noqa: F811
    class Supply(trainline.Driver):
        target, polls = trainline.Target(0.0), trainline.Property(0)
        poll_s = 0.05

        def __init__(self):
            self.setpoint = self.target

        def poll(self):
            self.target = self.setpoint
            self.polls += 1

        def set_target(self, to):
            self.setpoint = to
            yield 3600 if to == 5 else 0.1

        @trainline.command
        def stop(self):
            self.remember("target")

    server, devices = lab
    with server(Supply):
        devices.set("S", "target", 5)
        devices["S"].stop()
        polls = devices["S"].polls
        wait_for("a poll", lambda: devices["S"].polls > polls)
        assert devices.compare({"S": {"target": 5}})
    with server(Supply):
        assert devices["S"].target == 5 and devices.compare({"S": {"target": 5}})
        devices["S"].set("target", 1).wait(60)
        devices["S"].stop()
        assert not devices.compare({"S": {"target": 1}})
    with server(Supply):
        assert not devices.compare({"S": {"target": 1}})


def test_a_driver_that_could_not_start_has_settings_but_no_position(lab):  # noqa: F811
    class Supply(trainline.Driver):
        target, speed = trainline.Target(0.0), trainline.Setting(1.0)

        def __init__(self):
            raise OSError("the controller is off")

        def set_target(self, _):
            pass

    server, devices = lab
    with server(Supply), pytest.warns(UserWarning, match="S target"):
        assert devices.save() == {"S": {"speed": 1}}


@pytest.mark.parametrize("level", [5, 4])
def test_a_restore_mends_what_its_write_changes_in_another_device(rig, level):
    class Output(trainline.Driver):
        level = trainline.Setting(0)

        def __init__(self):
            outputs.append(self)

    class Range(trainline.Driver):
        span = trainline.Setting(1)

        def set_span(self, _):
            while outputs[0].level != 5:
                yield 0.02
            outputs[0].level = 0

    outputs = []
    hall, devices = device_halls.start(rig, table("O", "Output") + table("R", "Range"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Output, Range):
        devices["O"].level = level
        devices.restore({"O": {"level": 5}, "R": {"span": 2}})
        assert devices["O"].level == 5


def test_an_epics_write_counts_only_once_the_ioc_has_confirmed_it(rig, monkeypatch):
    database, pvs = "", {}
    for name, seconds in ("endless", 1000), ("slow", 2):
        database += record("ao", name, VAL=0, FLNK=f"{name}:WAIT")
        database += record("calcout", f"{name}:WAIT", CALC="A", ODLY=seconds)
        pvs[name] = writable(name).replace("}", ", timeout_s = 0.5 }")
    _, _, devices = start(rig, monkeypatch, database, plain_table(**pvs))
    devices.timeout = 60
    for name in pvs:
        await_value(devices["D"], name, 0)
        with suppress(trainline.Unknown):
            devices.set("D", name, 5)
        await_value(devices["D"], name, 5)
    assert devices.compare({"D": {"endless": 5}})
    wait_for("the late confirmation", lambda: not devices.compare({"D": {"slow": 5}}), 30)


def test_an_epics_motor_that_another_client_moves_is_not_yet_at_its_target(rig, monkeypatch):
    database = record("motor", "M", **MOTOR_FIELDS | {"VELO": 0.02})
    ioc, _, devices = start(rig, monkeypatch, database, MOTOR_TABLE)
    for to in 5, 6:
        ioc.put("M.VAL", to)
        await_value(devices["D"], "targetPosition", to)
        wait_for("a difference", partial(devices.compare, {"D": {"targetPosition": to}}), 20)


def test_a_stop_from_outside_the_plan_fails_its_step(rig):
    from trainline.bluesky import Motor

    def plan():
        yield from stubs.abs_set(motor, 50, group="move")
        watchdog = Thread(target=motor.stop)
        watchdog.start()
        watchdog.join()
        yield from stubs.wait("move")

    tables = '[[devices]]\nname = "M"\nclass = "motor"\nspeed = 0.1\n'
    _, devices = device_halls.start(rig, tables, modules=1)
    devices.timeout = 60
    motor = Motor(devices["M"])
    with pytest.raises(FailedStatus):
        RunEngine()(plan())
