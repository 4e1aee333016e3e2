"""A device server with an empty or old disk gets its settings and locks back."""

import shutil
import time
from base64 import b64decode, b64encode
from pathlib import Path

import pytest
from device_halls import trainline
from halls import need_privileges
from test_device_claims import SERVER, TABLE, start
from test_etcd_store import ask_etcd

from trainline_check.rig import faults
from trainline_check.rig.disks import VolatileDisk
from trainline_check.rig.waiting import wait_for


def lock_and_await_copy(hall, motor, name):
    """Earlier settings are copied no later than the lock."""

    def copied():
        first, end = (b64encode(it).decode() for it in (b"device-settings/", b"device-settings0"))
        try:
            found = ask_etcd(hall, "kv/range", key=first, range_end=end)
        except OSError:
            return False
        return any(name.encode() in b64decode(it["value"]) for it in found.get("kvs", []))

    motor.lock(name, 3600)
    wait_for("the copy", copied)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_settings_and_locks_outlive_the_disk(rig, tmp_path, disk):
    hall, motor = start(rig)
    folder = hall.folders[SERVER]
    motor.set("speed", 2).wait()
    faults.kill(hall, SERVER)
    backup = shutil.copytree(folder, tmp_path / "backup")
    hall.revive(SERVER)
    motor.set("speed", 3).wait()
    lock_and_await_copy(hall, motor, "my-scan")

    faults.kill(hall, SERVER)
    hall.wipe(SERVER)
    if disk == "old":
        shutil.copytree(backup, folder, dirs_exist_ok=True)
    hall.revive(SERVER)
    assert (motor.speed, motor.lockedBy) == (3, "my-scan")


def test_a_setting_that_was_never_copied_prevails_over_the_copy(rig):
    hall, motor = start(rig)
    motor.set("speed", 2).wait()
    lock_and_await_copy(hall, motor, "my-scan")
    faults.kill(hall, "control-1", "control-2")
    motor.set("speed", 3).wait()
    faults.kill(hall, SERVER)
    hall.revive("control-1", "control-2")
    hall.revive(SERVER)
    assert motor.speed == 3


CHANGES = {
    "a setting": ("MOTOR", "speed", 3, lambda it: it.set("speed", 3).wait()),
    "a lock": ("MOTOR", "lockedBy", "mine", lambda it: it.lock("mine", 3600)),
    "a position": ("MOTOR", "actualPosition", 1, lambda it: it.move(1)),
    "an interlock": ("VALVE", "interlock", True, lambda it: it.simulateInterlock(True).wait()),
}


def start_with_valve(rig):
    tables = TABLE + '\n[[devices]]\nname = "VALVE"\nclass = "valve"'
    spec = rig.spec(extra_toml=tables, hall_keys={"device_servers": 1})
    hall = rig.configure(spec, wrappers={SERVER: ["env"]})
    hall.revive(*spec.nodes("control"), SERVER)
    return hall, trainline.connect(hall.cli.config, timeout=60)


def was_held_up(since):
    """For so long that the server may have stopped waiting for its disk or the control nodes."""
    return time.monotonic() - since >= 2


@pytest.mark.parametrize("change", CHANGES)
def test_what_has_only_just_finished_outlives_the_disk(rig, change):
    hall, devices = start_with_valve(rig)
    device, name, value, make = CHANGES[change]
    began = time.monotonic()
    devices["MOTOR"].speed = 8
    make(devices[device])
    excused = was_held_up(began)
    faults.kill(hall, SERVER)
    hall.wipe(SERVER)
    hall.revive(SERVER)
    assert devices[device].get(name) == value or excused


def test_the_end_of_a_move_outlives_a_power_cut(rig):
    need_privileges()
    if not Path("/dev/loop-control").exists():
        pytest.skip("needs loop devices")
    disk = VolatileDisk(rig.folder / "hall/data" / SERVER, rig.folder / SERVER, 1 << 30)
    rig.stack.callback(disk.close)
    hall, devices = start_with_valve(rig)
    began = time.monotonic()
    devices["MOTOR"].move(1)
    excused = was_held_up(began)
    disk.cut_power()
    faults.kill(hall, SERVER)
    disk.restore_power()
    hall.revive(SERVER)
    assert devices["MOTOR"].actualPosition == 1 or excused


def test_a_folder_that_was_taken_over_replaces_the_whole_copy(rig, tmp_path):
    hall, devices = start_with_valve(rig)
    motor, folder = devices["MOTOR"], hall.folders[SERVER]
    motor.speed = 2
    faults.kill(hall, SERVER)
    other = shutil.copytree(folder, tmp_path / "other", ignore=shutil.ignore_patterns("owner"))
    hall.revive(SERVER)
    motor = trainline.connect(hall.cli.config, timeout=60)["MOTOR"]  # It knows no earlier life.
    lock_and_await_copy(hall, motor, "before")
    for contents in other, None:
        faults.kill(hall, SERVER)
        hall.wipe(SERVER)
        if contents:
            shutil.copytree(contents, folder)
        hall.revive(SERVER)
        assert motor.lockedBy == ""


def test_a_disk_that_is_mounted_late_undoes_no_newer_setting(rig, tmp_path):
    hall, devices = start_with_valve(rig)
    motor, folder = devices["MOTOR"], hall.folders[SERVER]
    faults.kill(hall, "control-1", "control-2")
    for speed in range(1, 6):
        motor.speed = speed
    faults.kill(hall, SERVER)
    disk = shutil.move(folder, tmp_path / "disk")
    hall.revive("control-1", "control-2")
    hall.revive(SERVER)
    motor = trainline.connect(hall.cli.config, timeout=60)["MOTOR"]  # It knows no earlier life.
    motor.speed = 77
    lock_and_await_copy(hall, motor, "my-scan")
    faults.kill(hall, SERVER)
    hall.wipe(SERVER)
    shutil.move(disk, folder)
    hall.revive(SERVER)
    assert (motor.speed, motor.lockedBy) == (77, "my-scan")
