"""A device server with an empty or old disk gets its settings and locks back."""

import shutil
import time
from base64 import b64decode, b64encode
from pathlib import Path

import pytest
from catalog.test_etcd_store import ask_etcd
from device_halls import trainline
from halls import need_privileges

from devices.test_device_claims import SERVER, TABLE, Twin, start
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


def hold(device, name):
    device.lock("mine", 3600)
    if not name:
        device.unlock()


CHANGES = {  # A device, a property, its first and its new value, and what changes it.
    "a setting": ("MOTOR", "speed", 10, 3, lambda it, to: it.set("speed", to).wait()),
    "a lock": ("MOTOR", "lockedBy", "", "mine", hold),
    "a position": ("MOTOR", "actualPosition", 0, 1, lambda it, to: it.move(to)),
    "an interlock": (
        "VALVE",
        "interlock",
        False,
        True,
        lambda it, to: it.simulateInterlock(to).wait(),
    ),
}


def start_with_valve(rig):
    tables = TABLE + '\n[[devices]]\nname = "VALVE"\nclass = "valve"'
    spec = rig.spec(extra_toml=tables, hall_keys={"device_servers": 1})
    hall = rig.configure(spec, wrappers={SERVER: ["env"]})
    hall.revive(*spec.nodes("control"), SERVER)
    return hall, trainline.connect(hall.cli.config, timeout=60)


def change_promptly(devices, change):
    """After 2 s the server may stop waiting for its disk or the control nodes, so a change that
    took so long is undone and made again. Returns a probe of whether it holds."""
    device, name, first, new, make = CHANGES[change]
    for _ in range(5):
        began = time.monotonic()
        make(devices[device], new)
        if time.monotonic() - began < 2:
            return lambda: devices[device].get(name) == new
        make(devices[device], first)
    pytest.fail(f"{change} always takes 2 s")


@pytest.mark.parametrize("change", CHANGES)
def test_what_has_only_just_finished_outlives_the_disk(rig, change):
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = 8
    holds = change_promptly(devices, change)
    faults.kill(hall, SERVER)
    hall.wipe(SERVER)
    hall.revive(SERVER)
    assert holds()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_what_finished_with_one_control_node_left_outlives_the_disk(rig, tmp_path, disk):
    hall, devices = start_with_valve(rig)
    folder = hall.folders[SERVER]
    devices["MOTOR"].speed = 8
    with faults.paused(hall, SERVER):
        backup = shutil.copytree(folder, tmp_path / "backup")
    faults.kill(hall, "control-1", "control-2")
    for device, _, _, new, make in reversed(CHANGES.values()):
        make(devices[device], new)
    faults.kill(hall, SERVER, "control-0")
    hall.wipe(SERVER)
    if disk == "old":
        shutil.copytree(backup, folder)
    hall.revive(*hall.spec.nodes("control"))
    hall.revive(SERVER)
    devices = trainline.connect(hall.cli.config, timeout=60)
    for device, name, _, new, _ in CHANGES.values():
        assert devices[device].get(name) == new


def test_a_setting_that_no_control_node_takes_does_not_finish_and_holds_up_no_stop(rig):
    hall, devices = start_with_valve(rig)
    motor = devices["MOTOR"]
    motor.speed = 0.01
    move = motor.set("targetPosition", 50)
    faults.kill(hall, "control-1", "control-2")
    (hall.folders["control-0"] / "settings-depot.sqlite-wal").unlink(missing_ok=True)
    (hall.folders["control-0"] / "settings-depot.sqlite-wal").mkdir()
    setting = motor.set("speed", 0.02)
    motor.call("stop")
    with pytest.raises(trainline.Interrupted):
        move.wait()
    with pytest.raises(trainline.Unknown, match="on one disk only"):
        setting.wait()


def volatile_disk(rig):
    need_privileges()
    if not Path("/dev/loop-control").exists():
        pytest.skip("needs loop devices")
    disk = VolatileDisk(rig.folder / "hall/data" / SERVER, rig.folder / SERVER, 1 << 30)
    rig.stack.callback(disk.close)
    return disk


def test_a_power_cut_just_after_a_start_leaves_no_doubt(rig):
    disk = volatile_disk(rig)
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = 8
    for _ in range(3):
        faults.kill(hall, SERVER)
        hall.revive(SERVER)
        disk.cut_power()
        faults.kill(hall, SERVER)
        disk.restore_power()
        hall.revive(SERVER)
        motor = trainline.connect(hall.cli.config, timeout=60)["MOTOR"]
        assert (motor.speed, motor.status) == (8, "")


def test_the_end_of_a_move_outlives_a_power_cut(rig):
    disk = volatile_disk(rig)
    hall, devices = start_with_valve(rig)
    holds = change_promptly(devices, "a position")
    disk.cut_power()
    faults.kill(hall, SERVER)
    disk.restore_power()
    hall.revive(SERVER)
    assert holds()


def test_a_short_timeout_does_not_wait_out_the_copy_of_a_reading(rig):
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = 8
    others = ["control-1", "control-2"]

    def is_confirmed():
        faults.kill(hall, *others)
        code = hall.cli("call", "VALVE", "simulateInterlock", "true", "--timeout", 1).code
        hall.revive(*others)
        devices["VALVE"].simulateInterlock(False).wait()
        lock_and_await_copy(hall, devices["MOTOR"], f"at-{time.monotonic_ns()}")
        devices["MOTOR"].unlock()
        return code == 0

    assert any(is_confirmed() for _ in range(6))  # A stall may outlast so short a timeout.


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


def test_a_folder_is_taken_over_although_its_first_start_was_refused(rig):
    hall, motor = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    motor.set("speed", 2, timeout=60).wait()
    faults.kill(hall, SERVER)
    shutil.copytree(hall.folders[SERVER], twin.folder, ignore=shutil.ignore_patterns("owner"))
    hall.revive(SERVER)
    motor = trainline.connect(hall.cli.config, timeout=60)["MOTOR"]
    motor.speed = 3
    motor.lock("before", 3600)
    faults.kill(hall, SERVER)

    twin.assert_refused()
    hall.cli("disown", SERVER, "--yes").ok()
    with twin.running():
        twin.await_up()
        motor = trainline.connect(hall.cli.config, timeout=60)["MOTOR"]
        assert (motor.speed, motor.lockedBy) == (2, "")


def test_a_value_that_may_have_been_lost_with_the_disk_is_marked_until_it_is_set(rig):
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = 2
    lock_and_await_copy(hall, devices["MOTOR"], "my-scan")
    devices["MOTOR"].unlock()
    faults.kill(hall, "control-1", "control-2")
    devices["MOTOR"].speed = devices["VALVE"].travelTime = 3
    faults.kill(hall, SERVER, "control-0")
    hall.wipe(SERVER)
    hall.revive("control-1", "control-2")
    hall.revive(SERVER)
    devices = trainline.connect(hall.cli.config, timeout=60)
    assert "may be old: speed" in devices["MOTOR"].status
    assert "may be old: travelTime" in devices["VALVE"].status
    devices["VALVE"].travelTime = 3
    assert devices["VALVE"].status == ""
