"""Settings outlive a disk that is slow, and come back from a control node that was away."""

from contextlib import suppress

import device_halls
import pytest
from device_halls import await_value, trainline

from devices.test_device_claims import SERVER, TABLE
from devices.test_device_disk_loss import lock_and_await_copy, start_with_valve
from devices.test_first_values import Lab
from devices.test_settings_rot import speed_after_restart
from trainline_check.rig import faults, injected
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.processes import processes
from trainline_check.rig.waiting import wait_for


def doubts_of_server(hall):
    warnings = hall.cli.status()[SERVER].get("warnings", [])
    return [it for it in warnings if "may have newer ones" in it]


def lose_disk_while_the_only_copy_is_away(rig):
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = 2
    lock_and_await_copy(hall, devices["MOTOR"], "my-scan")
    devices["MOTOR"].unlock()
    faults.kill(hall, "control-1", "control-2")
    devices["MOTOR"].speed = 3
    faults.kill(hall, SERVER, "control-0")
    hall.wipe(SERVER)
    hall.revive("control-1", "control-2")
    assert speed_after_restart(hall) == 2
    motor = trainline.connect(hall.cli.config, timeout=60)["MOTOR"]
    assert "may be old: speed" in motor.status
    assert "control-0 may have" in doubts_of_server(hall)[0]
    return hall, motor


@pytest.mark.parametrize("restarts", [False, True])
def test_a_setting_comes_back_with_the_only_control_node_that_has_it(rig, restarts):
    hall, motor = lose_disk_while_the_only_copy_is_away(rig)
    if restarts:
        faults.kill(hall, SERVER)
        hall.revive(SERVER)
    hall.revive("control-0")
    await_value(motor, "speed", 3)
    wait_for("the warning to go", lambda: not doubts_of_server(hall))
    hall.cli("down", SERVER).ok()
    assert speed_after_restart(hall) == 3


def test_a_control_node_that_comes_back_undoes_no_later_setting(rig):
    hall, motor = lose_disk_while_the_only_copy_is_away(rig)
    motor.speed = 2
    hall.revive("control-0")
    wait_for("the warning to go", lambda: not doubts_of_server(hall))
    assert motor.speed == 2


def test_a_control_node_that_comes_back_changes_no_setting_under_a_lock(rig):
    hall, motor = lose_disk_while_the_only_copy_is_away(rig)
    motor.lock("scan", 3600)
    hall.revive("control-0")
    wait_for("the warning to go", lambda: not doubts_of_server(hall))
    assert motor.speed == 2
    motor.unlock()
    await_value(motor, "speed", 3)


def test_a_driver_that_waits_is_offered_the_value_that_came_back(rig):
    lab = Lab(rig)
    with lab.life(crashes=True):
        lab.set_with_copy("volts", 500)
        faults.kill(lab.hall, "control-1", "control-2")
        lab.set_with_copy("volts", 20)
        faults.kill(lab.hall, "control-0")
    lab.lose_disk()
    lab.hall.revive("control-1", "control-2")
    with lab.life() as supply:
        lab.hall.revive("control-0")
        await_value(supply, "volts", 20)
        assert (supply.state, supply.given) == ("ERROR", None)
        supply.reset()
        assert supply.given == 20


def test_a_trip_outlives_a_server_that_dies_while_its_disk_is_slow(rig):
    disks = SlowDisks(rig.folder)
    tables = f"{TABLE}\n{device_halls.plugged('S', 'supply')}"
    spec = rig.spec(extra_toml=tables, hall_keys={"device_servers": 1})
    hall = rig.configure(spec, wrappers={SERVER: disks.wrapper(SERVER)})
    hall.revive(*spec.nodes("control"), SERVER)
    devices = trainline.connect(hall.cli.config, timeout=60)
    devices["S"].volts = 500
    pid = hall.pids[SERVER]
    with disks.capped(SERVER, 1):
        with suppress(trainline.Unknown):
            devices["MOTOR"].move(1)  # Its write holds up all later ones.
        injected.ended(SERVER)
        with suppress(trainline.Unknown):
            devices["S"].call("tripAndDie", timeout=10)
        wait_for("its death", lambda: all(it.group != pid for it in processes()))
    hall.revive(SERVER)
    supply = trainline.connect(hall.cli.config, timeout=60)["S"]
    assert supply.volts == 0

    supply.reset()
    supply.volts = 300
    faults.kill(hall, SERVER)
    hall.revive(SERVER)
    assert supply.volts == 300
