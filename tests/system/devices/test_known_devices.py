"""Known issues of devices."""

import time

import device_halls
import pytest
from device_halls import await_value, events_until, trainline

from devices.test_device_claims import SERVER, TABLE
from devices.test_lost_claims import await_end_of_stand_ins, lose_control_disks
from devices.test_python_devices import table
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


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


@known
def test_a_device_that_was_not_configured_as_the_control_disks_were_lost_keeps_its_server(rig):
    other = "device-server-1"
    own = f'[[devices]]\nname = "OWN"\nclass = "motor"\nserver = "{other}"\n'
    motor = f'{TABLE}\nserver = "{SERVER}"\n'
    spec = rig.spec(extra_toml=own + motor, hall_keys={"device_servers": 2})
    hall = rig.configure(spec, apart=[SERVER])
    hall.start()
    hall.revive(SERVER, other)
    config = hall.cli.config
    whole = config.read_text()
    with faults.paused(hall, SERVER):
        config.write_text(whole.replace(motor, ""))
        lose_control_disks(hall)
        await_end_of_stand_ins(hall)
        config.write_text(whole.replace(motor, motor.replace(SERVER, other)))
        hall.cli("reload")

        def refuses():
            status = hall.cli.status()[other]
            if status.get("devices") == 2:
                raise StillOpen
            return "may still drive" in str(status)

        wait_for("it to take the device or refuse it", refuses, 60)
