"""A run has its devices' values for a time in which no control node was alive."""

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
    devices.stop_run()
    data = RunDirectory(run.wait().fetch(tmp_path / "fetched"))

    history = motor.history("actualPosition")
    triggers = {row.train_id: row.triggered_at for row in run.ledger()}
    known, values = (data[MOTOR, f"actualPosition.{it}"] for it in ("known", "value"))
    rows = zip(known.train_id_coordinates(), known.ndarray(), values.ndarray(), strict=True)
    stored = {triggers[train]: value for train, is_known, value in rows if is_known}
    meanwhile = {at: value for at, value in stored.items() if died < at < died + 5}
    assert meanwhile  # Not all need be: a server that stalls vouches for nothing.
    for at, value in meanwhile.items():
        low, high = (max(it.value for it in history if it.time < at + by) for by in (-0.01, 0.01))
        assert low <= value <= high
