"""A connection's locks, and its histories by train."""

import device_halls
import pytest
from device_halls import MOTOR, OTHER_MOTOR, trainline


@pytest.fixture
def devices(rig):
    _, devices = device_halls.start(rig, modules=1)
    devices.timeout = 60
    return devices


def test_a_refused_unlock_leaves_the_connection_its_lock(devices):
    motor = devices[MOTOR]
    motor.lock("mine", 600)
    with pytest.raises(trainline.Refused):
        motor.unlock("typo")
    motor.speed = 3
    motor.unlock()
    assert (motor.speed, motor.lockedBy) == (3, "")


def test_an_inner_block_leaves_the_outer_one_its_lock(devices):
    motor = devices[MOTOR]
    with motor.locked(600, "scan"):
        with motor.locked(600, "scan"):
            pass
        assert motor.lockedBy == "scan"
    assert motor.lockedBy == ""


def test_settings_are_restored_under_ones_own_lock(devices):
    with devices[MOTOR].locked(600):
        devices.restore({MOTOR: {"speed": 3}, OTHER_MOTOR: {"speed": 4}})
    assert (devices[MOTOR].speed, devices[OTHER_MOTOR].speed) == (3, 4)


def test_history_refuses_more_trains_than_its_first_and_last(devices):
    now = devices.train_id()
    with pytest.raises(trainline.Invalid, match="the first and the last"):
        devices[MOTOR].history("speed", trains=list(range(now - 9, now)))
