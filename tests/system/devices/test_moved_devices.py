"""Devices that another server drives than their clients think, and servers that were away."""

import os
import shutil
import signal
import time
from base64 import b64encode

import device_halls
import pytest
from catalog.test_etcd_store import ask_etcd
from device_halls import SERVERS, await_value, trainline

from devices.test_device_disk_loss import lock_and_await_copy
from devices.test_python_devices import table
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

PLACED = '[[devices]]\nname = "X"\nclass = "motor"\nspeed = 0.01\nserver = "{}"\n'.format


def test_a_device_that_has_yet_to_move_can_be_stopped_and_is_not_saved_as_absent(rig):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    devices.set("X", "targetPosition", 90)
    edited = hall.cli.config.with_name("edited.toml")
    edited.write_text(hall.cli.config.read_text().replace(*map(PLACED, SERVERS[:2])))
    newer = trainline.connect(edited, timeout=60)
    newer.call("X", "stop").wait()
    await_value(devices["X"], "state", "ON")
    with pytest.raises(trainline.Refused):
        newer.save("X*")


def test_the_history_knows_no_value_for_a_time_when_its_server_was_down(rig):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    before = time.time()
    assert devices["X"].history("speed")
    faults.kill(hall, SERVERS[0])
    meanwhile = time.time()
    hall.revive(SERVERS[0])
    assert [it.value for it in devices["X"].history("speed", before, before)] == [0.01]
    assert [it.value for it in devices["X"].history("speed", meanwhile, meanwhile)] == [None]


FORKING = """
import os, sys, time, trainline

class Analyser(trainline.Driver):
    def __init__(self):
        if not os.fork():
            print(os.getpid(), flush=True)
            time.sleep(600)
            os._exit(0)

trainline.serve(sys.argv[1], "lab", Analyser)
"""


def test_a_drivers_forked_worker_does_not_keep_its_server_from_restarting(rig):
    hall, devices = device_halls.start(rig, table("A", "Analyser"), modules=1)
    devices.timeout = 60
    for _ in range(2):
        with device_halls.python(FORKING, hall.cli.config) as server:
            try:
                rig.stack.callback(os.kill, int(server.stdout.readline()), signal.SIGKILL)
                await_value(devices["A"], "state", "ON")
            finally:
                server.kill()


@pytest.mark.parametrize("restarts", [False, True])
def test_settings_and_positions_follow_a_device_to_another_server_and_back(rig, restarts):
    def move(old, new):
        faults.kill(hall, old, *[new] * restarts)
        hall.cli.config.write_text(hall.cli.config.read_text().replace(PLACED(old), PLACED(new)))
        hall.revive(old, *[new] * restarts)
        hall.cli("reload")
        wait_for("the motor", lambda: '"ON"' in hall.cli("get", "X", "state").out)
        return trainline.connect(hall.cli.config, timeout=60)["X"]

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


def restart_with_x_on(hall, server):
    faults.kill(hall, *SERVERS[:2])
    hall.cli.config.write_text(
        hall.cli.config.read_text().replace(PLACED(SERVERS[0]), PLACED(server))
    )
    hall.revive(*SERVERS[:2])
    return trainline.connect(hall.cli.config, timeout=60)["X"]


def start_with_copied_speed(rig, speed):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    devices["X"].speed = speed
    lock_and_await_copy(hall, devices["X"], "earlier")
    return hall, devices["X"]


def test_old_control_disks_bring_back_no_setting_of_a_former_server(rig, tmp_path):
    hall, motor = start_with_copied_speed(rig, 50)
    controls = hall.spec.nodes("control")
    faults.kill(hall, *controls)
    for node in controls:
        shutil.copytree(hall.folders[node], tmp_path / "backup" / node)
    hall.revive(*controls)
    motor.unlock()
    lock_and_await_copy(hall, motor, "later")
    motor = restart_with_x_on(hall, SERVERS[1])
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
    count = b64encode(f"device-settings/{SERVERS[0]}/X/server changes".encode()).decode()
    assert ask_etcd(hall, "kv/deleterange", key=count)["deleted"] == "1"
    motor = restart_with_x_on(hall, SERVERS[1])
    assert (motor.speed, motor.lockedBy) == (0.01, "")
