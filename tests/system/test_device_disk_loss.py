"""A device server with an empty or old disk gets its settings and locks back."""

import shutil
from base64 import b64decode, b64encode

import pytest
from test_device_claims import SERVER, start
from test_etcd_store import ask_etcd

from trainline_check.rig import faults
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
