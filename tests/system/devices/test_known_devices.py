"""Known issues of devices."""

import time
from base64 import b64encode

import device_halls
import pytest
from device_halls import await_value, events_until, trainline
from security.test_security import ETCD_RELAY, ask, port, tls

from devices.test_device_claims import SERVER, start
from devices.test_lost_claims import await_end_of_stand_ins, keys_in_etcd, lose_control_disks
from devices.test_python_devices import table
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


class StillOpen(Exception):
    pass


known = pytest.mark.xfail(raises=StillOpen, strict=True)


@known
def test_a_watch_tells_of_a_call_that_runs_would_doubt(rig):
    class Gauge(device_halls.Measured):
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
def test_a_loss_of_control_disks_under_an_earlier_release_takes_no_disown(rig):
    hall, _ = start(rig, apart=[SERVER])
    lose_control_disks(hall)
    await_end_of_stand_ins(hall)
    faults.kill(hall, SERVER)
    # 0.5.0 left no mark of having made up for the loss.
    mark = {"key": b64encode(b"deeds-lost").decode()}
    relay, credentials = port(hall, "control-0", ETCD_RELAY), tls(hall, "node")
    wait_for("its removal", lambda: ask(relay, "/v3/kv/deleterange", credentials, mark))
    faults.kill(hall, *(controls := hall.spec.nodes("control")))
    hall.revive(*controls)
    hall.launch(SERVER)
    pid = hall.pids[SERVER]

    def is_up():
        if all(it.pid != pid for it in hall.processes()):
            wait_for("its stand-in", lambda: "/lost/" in str(keys_in_etcd(hall, "deeds")))
            raise StillOpen
        return hall.cli.status()[SERVER]["state"] == "up"

    wait_for("it to start or exit", is_up, 90)
