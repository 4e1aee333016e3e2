"""A device's settings follow it to another server, but never to other hardware unasked."""

import shutil
from base64 import b64encode

import device_halls
import pytest
from catalog.test_etcd_store import ask_etcd
from device_halls import SERVERS, trainline

from devices.test_device_disk_loss import lock_and_await_copy
from devices.test_moved_devices import PLACED
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

REAL = '[[devices]]\nname = "X"\nclass = "{}"\nserver = "{}"\n'.format


def replace(hall, old, new):
    hall.cli.config.write_text(hall.cli.config.read_text().replace(old, new))
    return trainline.connect(hall.cli.config, timeout=60)["X"]


def restart_with(hall, old, new):
    faults.kill(hall, *SERVERS[:2])
    motor = replace(hall, old, new)
    hall.revive(*SERVERS[:2])
    return motor


def start_with_copied_speed(rig, speed):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    devices["X"].speed = speed
    lock_and_await_copy(hall, devices["X"], "earlier")
    return hall, devices["X"]


@pytest.mark.parametrize("restarts", [False, True])
def test_settings_and_positions_follow_a_device_to_another_server_and_back(rig, restarts):
    def move(old, new):
        faults.kill(hall, old, *[new] * restarts)
        motor = replace(hall, PLACED(old), PLACED(new))
        hall.revive(old, *[new] * restarts)
        hall.cli("reload")
        wait_for("the motor", lambda: '"ON"' in hall.cli("get", "X", "state").out)
        return motor

    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    motor = devices["X"]
    for speed, position, servers in (20, 1, SERVERS[:2]), (30, 2, SERVERS[1::-1]):
        motor.speed = speed
        motor.move(position)
        lock_and_await_copy(hall, motor, f"at-{position}")
        motor = move(*servers)
        assert (motor.speed, motor.actualPosition) == (speed, position)
        assert "may be old: speed" in motor.status
        assert motor.lockedBy == f"at-{position}"
        hall.cli("unlock", "X", f"at-{position}").ok()

    motor.speed = 40
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])
    assert (motor.speed, motor.status) == (40, "")


def test_old_control_disks_bring_back_no_setting_of_a_former_server(rig, tmp_path):
    hall, motor = start_with_copied_speed(rig, 50)
    controls = hall.spec.nodes("control")
    faults.kill(hall, *controls)
    for node in controls:
        shutil.copytree(hall.folders[node], tmp_path / "backup" / node)
    hall.revive(*controls)
    motor.unlock()
    lock_and_await_copy(hall, motor, "later")
    motor = restart_with(hall, *map(PLACED, SERVERS[:2]))
    hall.cli("unlock", "X", "later", "--timeout", 60).ok()
    motor.speed = 1

    faults.kill(hall, *controls, *SERVERS[:2])
    for node in controls:
        hall.wipe(node)
        shutil.copytree(tmp_path / "backup" / node, hall.folders[node], dirs_exist_ok=True)
    hall.revive(*controls, SERVERS[1])
    motor = trainline.connect(hall.cli.config, timeout=60)["X"]
    assert (motor.speed, motor.lockedBy) == (1, "")


def test_a_copy_that_an_earlier_release_left_behind_is_not_taken(rig):
    hall, _ = start_with_copied_speed(rig, 50)
    tenure = b64encode(f"device-settings/{SERVERS[0]}/X/server changes".encode()).decode()
    assert ask_etcd(hall, "kv/deleterange", key=tenure)["deleted"] == "1"
    motor = restart_with(hall, *map(PLACED, SERVERS[:2]))
    assert (motor.speed, motor.lockedBy) == (0.01, "")


class Stage(trainline.Driver):
    """It has no setting, and no encoder."""

    actualPosition = trainline.Property(0.0)
    targetPosition = trainline.Target()

    def set_targetPosition(self, to):
        self.actualPosition = to
        self.remember("actualPosition")


@pytest.mark.parametrize("name", ["Stage", "motor"])
def test_a_real_motor_does_not_get_the_position_of_its_stand_in(rig, name):
    real, driver = REAL(name, "lab"), type(name, (Stage,), {})
    hall, devices = device_halls.start(rig, real, modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", driver):
        devices["X"].move(3)
    motor = restart_with(hall, real, PLACED(SERVERS[0]))
    assert motor.actualPosition == 0
    motor.speed = 1000
    motor.move(39)
    lock_and_await_copy(hall, motor, "simulated")
    motor = restart_with(hall, PLACED(SERVERS[0]), real)
    with trainline.Server(hall.cli.config, "lab", driver):
        assert (motor.state, motor.actualPosition, motor.lockedBy) == ("ON", 3, "")


@pytest.mark.parametrize(("name", "server"), [("Stage", "other"), ("Renamed", "lab")])
def test_a_remembered_position_waits_for_a_user_on_another_server_or_class(rig, name, server):
    hall, devices = device_halls.start(rig, REAL("Stage", "lab"), modules=1)
    devices.timeout = 60
    with trainline.Server(hall.cli.config, "lab", Stage):
        devices["X"].move(3)
    motor, driver = (
        replace(hall, REAL("Stage", "lab"), REAL(name, server)),
        type(name, (Stage,), {}),
    )
    for confirms in False, True:
        with trainline.Server(hall.cli.config, server, driver):
            assert (motor.state, motor.actualPosition) == ("ERROR", 3)
            assert "may be old: actualPosition" in motor.status
            if confirms:
                motor.reset().wait()
    with trainline.Server(hall.cli.config, server, driver):
        assert (motor.state, motor.actualPosition, motor.status) == ("ON", 3, "")
