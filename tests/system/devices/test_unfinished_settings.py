"""What a restart or a reset gives the hardware after a setting's write that did not finish."""

import pytest
from device_halls import trainline

from devices.test_unreached_values import lab  # noqa: F401


class Supply(trainline.Driver):
    output = trainline.Property(0.0)
    volts, shown = trainline.Setting(0.0), trainline.Setting(0.0)
    settled = trainline.Setting(False)

    def __init__(self):
        self.output = self.volts

    def set_volts(self, to):
        while to > 10:
            yield 0.05

    def set_shown(self, _):
        self.shown = 1
        while not self.settled:
            yield 0.05

    @trainline.command
    def stop(self):
        pass

    @trainline.command
    def trip(self):
        raise OSError("overcurrent")


@pytest.fixture
def supply(lab):  # noqa: F811
    server, devices = lab
    return lambda: server(Supply), devices["S"]


def test_a_write_counts_only_once_it_has_finished(supply):
    server, device = supply
    with server():
        device.volts = 5
        device.volts = 20
        device.shown = 5
    with server():
        assert device.output == 5
        device.volts = 30
    with server():
        assert device.output == 5


@pytest.mark.parametrize("end", ["trip", "stop"])
def test_a_reset_does_not_complete_a_ramp_that_was_halted(supply, end):
    server, device = supply
    with server():
        device.volts = 10
        device.volts = 1000
        if end == "stop":
            device.stop()
        with pytest.raises(trainline.Unknown):
            device.trip()
        device.reset()
        assert (device.volts, device.output) == (10, 10)


def test_a_ramp_that_shows_its_steps_has_its_goal_only_once_it_finishes(supply):
    server, device = supply
    with server():
        device.shown = 1000
    with server():
        assert device.shown == 1
        ramp = device.set("shown", 1000)
        assert device.shown == 1
        device.settled = True
        ramp.wait(60)
        assert device.shown == 1000
