"""The history has what happened."""

import device_halls
import expect
import pytest
from device_halls import MOTOR, SERVERS, trainline

from trainline_check.rig import disks, faults


def test_the_history_has_what_happened_while_its_disk_was_full(rig):
    hall, devices = device_halls.start(rig)
    motor, folder = devices[MOTOR], hall.folders[SERVERS[0]]
    faults.kill(hall, SERVERS[0])
    with disks.small_disk(folder, 256 << 20):
        hall.revive(SERVERS[0])
        with disks.filled(folder):
            with pytest.raises(trainline.Unknown, match="may not survive a restart"):
                motor.move(1)
            expect.warning(hall, SERVERS[0], "history")
            with pytest.raises(trainline.Unknown, match="may not survive a restart"):
                motor.move(2)
        assert {1, 2} <= {it.value for it in motor.history("targetPosition")}
        assert [it.cause for it in motor.commands()] == ["finished"] * 2
