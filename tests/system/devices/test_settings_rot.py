"""A flipped bit in a file of settings gives no device a value that nobody asked for."""

import shutil
import sqlite3
import struct
from contextlib import closing

import pytest
from device_halls import trainline

from devices.test_device_claims import SERVER
from devices.test_device_disk_loss import start_with_valve
from trainline_check.rig import faults

SPEED = 1.5678


def flip_a_bit(file, within, at=0):
    with closing(sqlite3.connect(file)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    stored = bytearray(file.read_bytes())
    assert stored.count(within) > 0
    damaged = bytearray(within)
    damaged[at] ^= 2
    file.write_bytes(stored.replace(within, damaged))


def speed_after_restart(hall):
    hall.revive(SERVER)
    return trainline.connect(hall.cli.config, timeout=60)["MOTOR"].speed


@pytest.mark.parametrize("within", [b"1.5678", b"speed1.5678"], ids=["value", "name"])
def test_the_control_nodes_copy_takes_the_place_of_a_damaged_setting(rig, within):
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = SPEED
    faults.kill(hall, SERVER)
    flip_a_bit(hall.folders[SERVER] / "settings.sqlite", within)
    assert speed_after_restart(hall) == SPEED
    assert (hall.folders[SERVER] / "settings.sqlite.damaged").exists()


def test_a_damaged_copy_in_a_depot_is_not_used(rig):
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = 8
    faults.kill(hall, "control-1", "control-2")
    devices["MOTOR"].speed = SPEED
    faults.kill(hall, SERVER, "control-0")
    hall.wipe(SERVER)
    shutil.rmtree(hall.folders["control-0"] / "etcd")  # A leader may have begun to log the value.
    flip_a_bit(hall.folders["control-0"] / "settings-depot.sqlite", struct.pack("<d", SPEED), 6)
    hall.revive(*hall.spec.nodes("control"))
    assert speed_after_restart(hall) == 8
