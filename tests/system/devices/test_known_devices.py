"""Known issues of devices."""

import time

import device_halls
import pytest
from device_halls import await_value, events_until, trainline

from devices.test_python_devices import table


class StillOpen(Exception):
    pass


known = pytest.mark.xfail(raises=StillOpen, strict=True)


@known
def test_a_watch_tells_of_a_call_that_runs_would_doubt(rig):
    class Gauge(trainline.Driver):
        pressure = trainline.Property(2.0)

        @trainline.command
        def ask(self):
            time.sleep(1)
            self.pressure = 3.0

    hall, devices = device_halls.start(rig, table("G", "Gauge"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Gauge):
        await_value(devices["G"], "state", "ON")
        with devices.subscribe("G", properties="pressure") as subscription:
            events_until(subscription, lambda it: it.value == 2)
            devices["G"].ask()
            events = events_until(subscription, lambda it: it.value == 3)

    if not [it for it in events if it.property == "pressure" and it.value is None]:
        raise StillOpen


@known
def test_a_restore_writes_values_that_are_rounded_at_most_twice(rig):
    writes = []

    class Stage(trainline.Driver):
        position = trainline.Target(0.0)

        def set_position(self, to):
            writes.append(self.name)
            yield 0.01
            self.position = round(to)

    hall, devices = device_halls.start(rig, table("A", "Stage") + table("B", "Stage"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Stage):
        devices.restore({name: {"position": 3.25} for name in "AB"}, move=True)
        assert devices["A"].position == devices["B"].position == 3
    if writes.count("A") > 2:
        raise StillOpen
