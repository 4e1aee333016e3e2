"""What a driver shows as it fails replaces no setting, and nothing is switched on unasked."""

from contextlib import suppress

import device_halls
import pytest
from device_halls import await_value, trainline

from devices.test_python_devices import table
from devices.test_unreached_values import lab  # noqa: F401
from trainline_check.rig import injected
from trainline_check.rig.processes import processes
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)


class Supply(trainline.Driver):
    given = trainline.Property(float)
    volts = trainline.Setting(10.0)
    poll_s = 0.02
    has_tripped = False

    def __init__(self):
        self.given = self.volts

    def poll(self):
        if self.has_tripped:
            self.off()

    @trainline.command
    def overload(self):
        self.has_tripped = True

    @trainline.command
    def off(self):
        self.volts = 0
        raise OSError("its output is dead")

    @trainline.command
    def slow_off(self):
        yield 0.01
        self.off()


def trip(supply):
    supply.set("volts", 120).wait()
    supply.overload()
    await_value(supply, "state", "ERROR")


def test_a_reset_revives_no_reading_that_was_not_remembered(rig):
    class Gauge(trainline.Driver):
        pressure = trainline.Property(float, alarm=(0, 1))
        volts = trainline.Property(0)
        hours = trainline.Property(int)

        @trainline.command
        def measure(self):
            self.pressure, self.volts, self.hours = 5, 24, 7
            self.remember("hours")

        @trainline.command
        def fail(self):
            raise OSError("the cable is out")

    def assert_begins_afresh():
        with pytest.raises(trainline.Unknown, match="the cable is out"):
            gauge.fail()
        gauge.reset().wait()
        assert (gauge.pressure, gauge.volts, gauge.hours, gauge.alarm) == (None, None, 7, "none")

    hall, devices = device_halls.start(rig, table("G", "Gauge"), modules=1)
    devices.timeout = 60
    gauge = devices["G"]
    with trainline.Server(hall.cli.config, "lab", Gauge):
        gauge.measure().wait()
        assert_begins_afresh()
    with trainline.Server(hall.cli.config, "lab", Gauge):
        assert_begins_afresh()


def test_a_reset_gives_a_tripped_supply_the_value_that_was_set(lab):
    server, devices = lab
    supply = devices["S"]
    with server(Supply):
        trip(supply)
        assert "its output is dead" in supply.status and "volts = 120" in supply.status
        supply.reset().wait()
        assert (supply.given, supply.volts, supply.status) == (120, 120, "")
    with server(Supply):
        assert supply.given == 120


@pytest.mark.parametrize("chosen", [None, 0])
def test_a_restart_switches_no_tripped_supply_on(lab, chosen):
    server, devices = lab
    supply = devices["S"]
    with server(Supply):
        trip(supply)
    with server(Supply):
        assert (supply.state, supply.given) == ("ERROR", None)
        supply.reset() if chosen is None else supply.set("volts", chosen)
        assert (supply.state, supply.given) == ("ON", 120 if chosen is None else chosen)


@pytest.mark.parametrize(("command", "chosen"), [("off", 0), ("off", 120), ("slow_off", 0)])
def test_a_command_that_failed_part_way_leaves_the_choice_to_its_user(lab, command, chosen):
    server, devices = lab
    supply = devices["S"]
    with server(Supply):
        supply.volts = 120
        with pytest.raises((trainline.Unknown, trainline.Interrupted)):
            supply.call(command).wait()
        with pytest.raises(trainline.Failed, match=r"once you set .*volts"):
            supply.reset()
        with pytest.raises(trainline.Refused, match=r"volts to 120.* or 0"):
            supply.volts = 50
        supply.volts = chosen
        assert (supply.state, supply.given) == ("ON", chosen)


def test_a_reset_undoes_no_command_that_finished_just_before_its_driver_failed(rig):
    _, devices = device_halls.start(rig, device_halls.plugged("S", "supply"), modules=1)
    devices.timeout = 60
    supply = devices["S"]
    supply.volts = 500
    supply.off().wait()
    await_value(supply, "state", "ERROR")
    with pytest.raises(trainline.Failed, match=r"once you set .*volts"):
        supply.reset()
    supply.volts = 0
    assert supply.state == "ON"


def test_a_trip_outlives_a_server_that_dies_straight_after_it(rig):
    server = device_halls.SERVERS[0]
    tables = device_halls.plugged("S", "supply", f'server = "{server}"')
    hall, devices = device_halls.start(rig, tables, modules=1)
    devices.timeout = 60
    supply = devices["S"]
    for _ in range(3):
        supply.volts = 500
        pid = hall.pids[server]
        injected.ended(server)
        with suppress(trainline.Unknown):
            supply.call("tripAndDie", timeout=10)
        wait_for("its death", lambda pid=pid: all(it.group != pid for it in processes()), 60)
        hall.revive(server)
        assert supply.volts == 0


def test_a_supply_that_needs_no_confirmation_stays_off_after_a_trip(rig):
    tables = table("S", "Supply", "confirm_settings = false")
    hall, devices = device_halls.start(rig, tables, modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Supply):
        trip(devices["S"])
    with trainline.Server(hall.cli.config, "lab", Supply):
        assert devices["S"].given == 0
