"""Resets, restarts and restores of values that their drivers publish as well."""

import device_halls
import pytest
from device_halls import trainline

from devices.test_python_devices import table
from devices.test_unreached_values import lab  # noqa: F401


class Supply(trainline.Driver):
    output = trainline.Property(0.0)
    volts, echoed = trainline.Setting(0.0), trainline.Setting(0.0)

    def __init__(self):
        self.output = self.volts

    def set_volts(self, to):
        while to > 100:
            yield 0.05

    def set_echoed(self, to):
        self.echoed = to
        yield from self.set_volts(to)

    @trainline.command
    def stop(self):
        pass

    @trainline.command
    def off(self):
        self.volts = 0

    @trainline.command
    def trip(self):
        raise OSError("overcurrent")


@pytest.mark.parametrize("ramps_again", [False, True])
def test_a_reset_keeps_what_the_driver_published_after_a_halted_ramp(lab, ramps_again):  # noqa: F811
    server, devices = lab
    with server(Supply):
        device = devices["S"]
        device.volts = 100
        device.volts = 1000
        device.stop()
        device.off()
        if ramps_again:
            device.volts = 1000
        with pytest.raises(trainline.Unknown):
            device.trip()
        device.reset()
        assert device.output == 0


def test_a_restart_does_not_complete_a_stopped_ramp_whose_driver_showed_the_goal(lab):  # noqa: F811
    server, devices = lab
    with server(Supply):
        devices["S"].echoed = 10
        devices["S"].echoed = 1000
        devices["S"].stop()
    with server(Supply):
        assert devices["S"].echoed == 10


def test_a_restore_ends_though_two_devices_read_their_values_back_with_noise(rig):
    class Noisy(trainline.Driver):
        level, position = trainline.Setting(0.0), trainline.Target(0.0)

        def __init__(self):
            drivers.append(self)

        def set_level(self, _):
            yield 0.05
            for driver in drivers:
                driver.level += 1e-6
                driver.position += 1e-6

        set_position = set_level

    drivers = []
    hall, devices = device_halls.start(rig, table("A", "Noisy") + table("B", "Noisy"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Noisy):
        devices.restore({"A": {"position": 5}, "B": {"level": 2}}, move=True)
        assert (devices["A"].position, devices["B"].level) == pytest.approx((5, 2), abs=0.01)
