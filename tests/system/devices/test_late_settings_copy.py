"""A copy of a setting that was held up in a control node undoes no later one."""

from device_halls import trainline

from devices.test_device_claims import MOTOR, SERVER, start
from trainline_check.rig import faults


def test_a_paused_control_node_brings_back_no_earlier_setting(rig):
    hall, _ = start(rig, apart=[SERVER])
    motor = trainline.connect(hall.cli.config, timeout=60)[MOTOR]

    motor.speed = 1
    with faults.paused(hall, "control-0"):
        motor.speed = 50
        motor.speed = 2
    hall.await_up(["control-0"])
    hall.record_when_ready("--trains", 10).wait()  # The control nodes have caught up.
    motor.lock("after", 3600)  # It waits for the copy of the earlier settings too.
    faults.kill(hall, SERVER)
    hall.wipe(SERVER)
    hall.revive(SERVER)
    assert motor.speed == 2
