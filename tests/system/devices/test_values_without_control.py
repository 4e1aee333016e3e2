"""A run has its devices' values for a time in which no control node was alive."""

import time
from itertools import pairwise

import device_halls
from device_halls import MOTOR
from extra_data import RunDirectory

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until, wait_for


def test_device_values_outlast_the_death_of_all_control_nodes(rig, tmp_path):
    hall, devices = device_halls.start(rig, modules=1)
    devices.timeout = 60
    motor, controls = devices[MOTOR], hall.spec.nodes("control")
    motor.speed = 0.1
    motor.set("targetPosition", 90)
    run = devices.start_run()
    wait_for("some trains", lambda: len(run.ledger()) > 20)
    died = faults.kill(hall, *controls)
    sleep_until(died + 5)
    hall.revive(*controls)
    returned = time.time()
    devices.stop_run()
    data = RunDirectory(run.wait().fetch(tmp_path / "fetched"))

    history = motor.history("actualPosition")
    triggers = {row.train_id: row.triggered_at for row in run.ledger()}
    known, values = (data[MOTOR, f"actualPosition.{it}"] for it in ("known", "value"))
    rows = zip(known.train_id_coordinates(), known.ndarray(), values.ndarray(), strict=True)
    stored = {triggers[train]: value for train, is_known, value in rows if is_known}
    # The control nodes wait 0.7 s for a value, so they cannot have given up on any of these.
    meanwhile = {at for at in triggers.values() if died - 0.7 < at < returned}
    # A server that stalls for 150 ms vouches for nothing until up to 1 s later. The motor steps
    # every 50 ms, so its history shows each such stall.
    stalls = [(a.time, b.time) for a, b in pairwise(history[1:]) if b.time - a.time > 0.14]
    for at in meanwhile - stored.keys():
        assert any(began - 0.2 < at < ended + 1.5 for began, ended in stalls), at - died
    assert any(died < at < died + 5 for at in stored)
    for at in meanwhile & stored.keys():
        low, high = (max(it.value for it in history if it.time < at + by) for by in (-0.01, 0.01))
        assert low <= stored[at] <= high
