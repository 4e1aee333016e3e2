"""A value that was asked for, and never reached, is not saved, passed or brought back."""

import time
from contextlib import suppress

import device_halls
import pytest
from bluesky import RunEngine
from bluesky.plans import count
from device_halls import trainline
from epics.test_epics_truth import MOTOR_TABLE, start
from epics_ioc import MOTOR_FIELDS, record

from devices.test_python_devices import table
from trainline_check.rig.waiting import wait_for


class Supply(trainline.Driver):
    output, began = trainline.Property(0.0), trainline.Property(0)
    volts, span, trim = trainline.Setting(0.0), trainline.Setting(1), trainline.Setting(0.0)
    offset = trainline.Setting(0.0)
    target = trainline.Target()

    def __init__(self):
        self.output = self.volts

    def set_volts(self, to):
        self.output = min(to, 9)
        while self.output != to:
            yield 0.1

    def set_span(self, _):
        self.trim = self.offset = 0

    def set_target(self, to):
        self.began += 1
        if to == 13:
            raise TimeoutError("no reply")
        try:
            while to > 5:
                yield 0.1
        finally:
            time.sleep(4 if to == 99 else 0)

    @trainline.command
    def stop(self, admits: bool):
        if admits:
            self.volts = self.output


@pytest.fixture
def lab(rig):
    hall, devices = device_halls.start(rig, table("S", "Supply"), modules=1)
    devices.timeout = 60
    return lambda driver=Supply: trainline.Server(hall.cli.config, "lab", driver), devices


@pytest.mark.parametrize(("admits", "volts"), [(True, 9), (False, 2)])
def test_a_restart_does_not_complete_a_ramp_that_was_stopped(lab, admits, volts):
    server, devices = lab
    with server():
        for to in 2, 500, 1000:
            devices.set("S", "volts", to)
        devices["S"].stop(admits)
    with server():
        assert (devices["S"].volts, devices["S"].output) == (volts, volts)


def test_a_target_counts_only_once_it_is_reached(lab):
    server, devices = lab
    with server():
        devices.set("S", "target", 50)
        assert devices.compare({"S": {"target": 50}})
        devices["S"].stop(False)
        with pytest.warns(UserWarning, match="S target"):
            assert "target" not in devices.save()["S"]
        devices.set("S", "target", 1)
        assert devices.save()["S"]["target"] == 1
        with pytest.raises(trainline.Unknown):
            devices.set("S", "target", 13)
        assert devices.compare({"S": {"target": 1}})


def test_a_restore_mends_what_its_own_writes_change(lab):
    server, devices = lab
    with server():
        supply = devices["S"]
        supply.trim = 5
        devices.restore({"S": {"offset": 3, "span": 2, "trim": 5}})
        assert (supply.offset, supply.span, supply.trim) == (3, 2, 5)


def test_a_move_does_not_begin_late_behind_one_that_is_slow_to_end(lab):
    server, devices = lab
    with server():
        devices.set("S", "target", 99)
        with suppress(trainline.Unknown, trainline.Refused):
            devices.set("S", "target", 1, timeout=2)
        devices.set("S", "trim", 1)  # It waits its turn.
        assert devices["S"].began == 1 and devices["S"].state != "ERROR"


def test_a_scan_records_no_failed_devices_value_and_no_former_unit(lab):
    from trainline.bluesky import Signal

    def scanned():
        documents = {}
        RunEngine()(count([signal]), documents.__setitem__)
        return documents["event"]["data"]["it"], documents["descriptor"]["data_keys"]["it"]["units"]

    server, devices = lab
    signal = Signal(devices["S"], "output", "it")
    with server():
        assert scanned() == (0, "")
        with pytest.raises(trainline.Unknown):
            devices.set("S", "target", 13)
        assert scanned() == (None, "")
    with server(type("Supply", (Supply,), {"output": trainline.Property(0.0, unit="kV")})):
        assert scanned() == (0, "kV")


def test_an_epics_motor_that_fell_short_counts_as_where_it_is(rig, monkeypatch):
    database = record("motor", "M", **MOTOR_FIELDS, VAL=5)
    _, _, devices = start(rig, monkeypatch, database, MOTOR_TABLE)
    wait_for("its position", lambda: not devices.compare({"D": {"targetPosition": 0}}), 30)
    assert devices.compare({"D": {"targetPosition": 5}})


def test_a_restart_does_not_complete_a_silent_ramp_that_its_server_cut_short(lab):
    server, devices = lab
    with server():
        devices.set("S", "volts", 1000)
    with server():
        assert devices["S"].output <= 9
