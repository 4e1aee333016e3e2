"""What a new driver gives a supply that ramps by itself."""

import pytest
from device_halls import await_value, trainline

from devices.test_unreached_values import lab  # noqa: F401

# ruff: noqa: F811 (the fixture)


class Supply(trainline.Driver):
    given = trainline.Property(float)
    volts = trainline.Setting(500.0)

    def __init__(self):
        self.given = self.volts

    def set_volts(self, to):
        if to > 800 or 100 < to < 200:
            raise trainline.Refusal("the interlock is open")
        self.volts += 10 if to > self.volts else -10
        while True:
            yield 0.05

    @trainline.command
    def stop(self):
        pass

    @trainline.command
    def unplug(self):
        raise OSError("no reply")


@pytest.mark.parametrize("end", ["server", "driver"])
def test_a_step_of_a_ramp_down_counts_only_if_the_ramp_was_stopped(lab, end):
    server, devices = lab
    supply = devices["S"]
    with server(Supply):
        supply.volts = 0
        supply.stop()
    with server(Supply):
        assert supply.given == 490
        supply.volts = 0
        if end == "driver":
            with pytest.raises(trainline.Unknown):
                supply.unplug()
            with pytest.raises(trainline.Failed, match=r"once you set .*volts"):
                supply.reset()
    with server(Supply):
        assert (supply.state, supply.given) == ("ERROR", None)


def test_parking_is_not_kept_though_the_last_ramp_was_stopped(lab):
    def close(self):
        self.volts = 0

    server, devices = lab
    parking = type("Supply", (Supply,), {"close": close})
    with server(parking):
        devices["S"].volts = 600
        devices["S"].stop()
    with server(parking):
        assert devices["S"].given == 510


def test_a_value_that_its_setter_refuses_does_not_start_a_driver(lab):
    server, devices = lab
    supply = devices["S"]
    with server(Supply):
        supply.volts = 0
    with server(Supply):
        await_value(supply, "state", "ERROR")
        with pytest.raises(trainline.Refused, match=r"interlock.*490"):
            supply.volts = 900
        with pytest.raises(trainline.Failed):
            supply.reset()
        assert supply.given is None
        supply.volts = 0  # Its setter had agreed to that.
        with pytest.raises(trainline.Unknown, match="the interlock is open"):
            supply.volts = 900
        assert supply.given == 0


def test_a_lower_value_that_its_setter_refuses_does_not_start_a_driver(lab):
    server, devices = lab
    supply = devices["S"]
    with server(Supply):
        supply.volts = 0
    with server(Supply):
        await_value(supply, "state", "ERROR")
        with pytest.raises((trainline.Refused, trainline.Unknown), match="interlock"):
            supply.volts = 150
        assert supply.given != 150


@pytest.mark.parametrize("refuses_late", [False, True])
def test_zero_does_not_start_a_driver_whose_setter_never_agreed_to_it(lab, refuses_late):
    def set_volts(self, to):
        if refuses_late:
            yield 0.05
        if to < 50:
            raise trainline.Refusal("the pump must run")
        while True:
            yield 0.05

    server, devices = lab
    pump, driver = devices["S"], type("Supply", (Supply,), {"set_volts": set_volts})
    with server(driver):
        pump.volts = 60
        with pytest.raises(trainline.TrainlineError, match="must run"):
            pump.set("volts", 0).wait(60)
    with server(driver):
        await_value(pump, "state", "ERROR")
        with pytest.raises(trainline.Refused, match="interlock"):
            pump.volts = 0
        assert pump.given is None


def test_a_setting_with_no_value_to_start_with_goes_only_to_its_setter(lab):
    server, devices = lab
    supply = devices["S"]
    with server(Supply):
        supply.volts = 600
    with server(type("Supply", (Supply,), {"volts": trainline.Setting(float, limits=(0, 300))})):
        await_value(supply, "state", "ERROR")
        with pytest.raises(trainline.Unknown, match="the interlock is open"):
            supply.volts = 150
        assert (supply.state, supply.given, supply.volts) == ("ON", None, None)
