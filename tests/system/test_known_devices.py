"""Bugs of the devices that are still open."""

import device_halls
import pytest
from device_halls import MOTOR, SERVERS

from trainline_check.rig import faults


@pytest.mark.xfail(reason="with no majority, only the disk can keep a setting", strict=False)
def test_a_setting_from_a_time_with_no_quorum_outlives_the_disk(rig):
    hall, devices = device_halls.start(rig)
    faults.kill(hall, "control-1", "control-2")
    devices[MOTOR].set("speed", 3).wait()
    faults.kill(hall, SERVERS[0], "control-0")
    hall.wipe(SERVERS[0])
    hall.revive("control-1", "control-2")
    hall.revive(SERVERS[0])
    assert devices[MOTOR].speed == 3
