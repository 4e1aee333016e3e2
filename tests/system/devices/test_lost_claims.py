"""The control nodes lose their disks, and with them the records of who drives which device."""

import os
import shutil
import signal
from contextlib import contextmanager

import pytest
from device_halls import trainline

from devices.test_device_claims import MOTOR, SERVER, Twin, start
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

LOST = f"{SERVER} may still drive {MOTOR}"


@contextmanager
def cut_off(rig):
    with rig.network.cut(SERVER, None), rig.network.cut(None, SERVER):
        yield


def lose_control_disks(hall):
    controls = hall.spec.nodes("control")
    faults.kill(hall, *controls)
    for node in controls:
        hall.wipe(node)
    hall.revive(*controls)


def assert_refused(twin):
    with twin.running() as process:

        def has_exited():
            assert twin.cli.status()[SERVER]["state"] != "up", "two servers drive the motor"
            return process.poll() is not None

        wait_for("the twin to exit", has_exited, 90)
        assert process.returncode == 1 and LOST in process.stderr.read()


@pytest.mark.parametrize("folder", ["empty", "copied"])
def test_a_server_that_is_cut_off_keeps_its_devices_though_the_control_disks_are_lost(rig, folder):
    hall, motor = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    motor.set("speed", 2, timeout=60).wait()
    if folder == "copied":
        with faults.paused(hall, SERVER):
            shutil.copytree(hall.folders[SERVER], twin.folder)
    with cut_off(rig):
        lose_control_disks(hall)
        assert_refused(twin)
        assert_refused(twin)
    motor = trainline.connect(hall.cli.config, timeout=60)[MOTOR]
    motor.speed = 3
    faults.kill(hall, SERVER)
    hall.revive(SERVER)
    assert motor.speed == 3


def test_a_server_returns_to_its_own_folder_unasked_and_can_then_hand_its_devices_on(rig):
    hall, _ = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    faults.kill(hall, SERVER)
    lose_control_disks(hall)
    assert_refused(twin)
    hall.revive(SERVER)
    os.kill(pid := hall.pids[SERVER], signal.SIGTERM)
    wait_for("its end", lambda: all(it.pid != pid for it in hall.processes()))
    with twin.running():
        twin.await_up()


def test_a_server_whose_claims_were_lost_can_be_disowned(rig):
    hall, _ = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    faults.kill(hall, SERVER)
    lose_control_disks(hall)
    assert_refused(twin)
    assert hall.cli("disown", SERVER, "--yes").one()["held_devices"]
    controls = hall.spec.nodes("control")
    faults.kill(hall, *controls)
    hall.revive(*controls)
    with twin.running():
        twin.await_up()
