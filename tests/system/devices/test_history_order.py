"""The history is in the order in which things happened, whatever its server's clock did."""

import os
import sqlite3
import time
from contextlib import closing

import device_halls
import pytest
from device_halls import MOTOR, SERVERS

from devices.test_device_claims import SERVER, start
from trainline_check.rig.preloads import WrongClock


@pytest.mark.parametrize("offset_s", [3600, -3600])
def test_the_history_is_in_order_after_the_clock_was_wrong(rig, offset_s):
    clock = WrongClock(rig.folder, 0)
    _, devices = device_halls.start(rig, wrappers={SERVERS[0]: clock.wrapper})
    devices.timeout = 60
    motor = devices[MOTOR]
    for speed, offset in enumerate([0, offset_s, 0], 1):
        clock.step_to(offset)
        motor.speed = speed
    assert [it.value for it in motor.history("speed")][-1] == 3
    assert list(dict.fromkeys(it.value for it in motor.history("speed"))) == [10, 1, 2, 3]
    assert motor.history("speed", time.time())[-1].value == 3
    commands = [it.command for it in motor.commands()]
    assert len(commands) == 3 and commands == sorted(commands)


def test_an_older_releases_values_hold_until_it_last_wrote(rig):
    hall, motor = start(rig)
    motor.set("speed", 5, timeout=60)
    assert motor.history("speed")
    hall.cli("down", SERVER).ok()
    resting = time.time()
    time.sleep(0.1)  # Files' times are coarse.
    with closing(sqlite3.connect(hall.folders[SERVER] / "history.sqlite")) as database:
        database.execute("DROP TABLE eras")  # As 0.3.1 would have left it just now.
    time.sleep(0.1)
    away = time.time()
    hall.revive(SERVER)
    assert [motor.history("speed", at, at)[0].value for at in (resting, away)] == [5, None]


def test_an_older_releases_values_do_not_hold_until_its_folder_was_copied(rig):
    hall, motor = start(rig)
    motor.set("speed", 5, timeout=60)
    working = time.time()
    motor.set("speed", 6, timeout=60)
    assert motor.history("speed")
    hall.cli("down", SERVER).ok()
    with closing(sqlite3.connect(hall.folders[SERVER] / "history.sqlite")) as database:
        database.execute("DROP TABLE eras")
    away = time.time()
    time.sleep(0.1)
    for file in hall.folders[SERVER].iterdir():
        os.utime(file)  # As `cp -r` does.
    hall.revive(SERVER)
    assert [motor.history("speed", at, at)[0].value for at in (working, away)] == [5, None]
