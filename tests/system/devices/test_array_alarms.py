"""An array's alarm limits hold for each of its elements."""

import device_halls
from device_halls import trainline

from devices.test_python_devices import table


class Probes(trainline.Driver):
    levels = trainline.Setting([0.0], warning=(0, 5), alarm=(0, 9))


def test_one_element_beyond_a_limit_raises_the_alarm(rig):
    hall, devices = device_halls.start(rig, table("P", "Probes"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Probes):
        for level, alarm in [(7, "warning"), (10, "alarm"), (2, "none")]:
            devices["P"].set("levels", [1, level, 1])
            assert devices["P"].alarm == alarm
