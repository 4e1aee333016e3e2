"""A reading's initial value is for its driver. Nobody else takes it for a measurement."""

import device_halls
from device_halls import await_value, trainline

from devices.test_python_devices import table


class Oven(trainline.Driver):
    temperature = trainline.Property(293.0)

    @trainline.command
    def heat(self):
        self.temperature += 7

    @trainline.command
    def keep(self):
        self.remember("temperature")

    @trainline.command
    def fail(self):
        self.after(0, lambda: 1 / 0)


def test_a_reading_with_an_initial_value_is_unknown_until_it_is_published(rig):
    hall, devices = device_halls.start(rig, table("O", "Oven"), modules=1)
    devices.timeout = 60
    oven = devices["O"]
    with trainline.Server(hall.cli.config, "lab", Oven):
        await_value(oven, "state", "ON")
        assert oven.temperature is None
        oven.heat()
        assert oven.temperature == 300

        oven.fail()
        await_value(oven, "state", "ERROR")
        oven.reset()
        assert oven.temperature is None
        oven.keep()
    with trainline.Server(hall.cli.config, "lab", Oven):
        await_value(oven, "state", "ON")
        assert oven.temperature is None
        oven.heat()
        oven.keep()
    with trainline.Server(hall.cli.config, "lab", Oven):
        await_value(oven, "temperature", 300)
        assert {it.value for it in oven.history("temperature")} <= {None, 300}
