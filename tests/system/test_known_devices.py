"""Bugs of the devices that are still open."""

import device_halls
import pytest
from device_halls import MOTOR, SERVERS

from trainline_check.rig import faults
from trainline_check.rig.preloads import SlowDisks, WrongClock


@pytest.mark.xfail(reason="only settings and locks are copied to the control nodes", strict=True)
def test_a_remembered_reading_is_right_or_unknown_after_a_lost_disk(rig):
    hall, devices = device_halls.start(rig)
    devices[MOTOR].move(1)
    faults.kill(hall, SERVERS[0])
    hall.wipe(SERVERS[0])
    hall.revive(SERVERS[0])
    assert devices[MOTOR].actualPosition in (1, None)


@pytest.mark.xfail(reason="a setting is finished before it has been copied", strict=False)
def test_a_setting_from_a_time_with_no_quorum_outlives_the_disk(rig):
    hall, devices = device_halls.start(rig)
    faults.kill(hall, "control-1", "control-2")
    devices[MOTOR].set("speed", 3).wait()
    faults.kill(hall, SERVERS[0], "control-0")
    hall.wipe(SERVERS[0])
    hall.revive("control-1", "control-2")
    hall.revive(SERVERS[0])
    assert devices[MOTOR].speed == 3


@pytest.mark.xfail(reason="a stop's answer waits until its time is written", strict=True)
def test_a_stop_is_confirmed_while_the_disk_takes_no_write(rig):
    disks = SlowDisks(rig.folder)
    hall, _ = device_halls.start(rig, wrappers={SERVERS[0]: disks.wrapper(SERVERS[0])})
    with disks.capped(SERVERS[0], 1):
        assert hall.cli("call", MOTOR, "stop", "--timeout", 3).code == 0


@pytest.mark.xfail(reason="the history keeps the times of a wrong clock", strict=True)
def test_the_history_is_in_order_after_the_clock_was_ahead(rig):
    clock = WrongClock(rig.folder, 3600)
    _, devices = device_halls.start(rig, wrappers={SERVERS[0]: clock.wrapper})
    devices[MOTOR].set("speed", 1)
    clock.step_to(0)
    devices[MOTOR].set("speed", 2)
    assert devices[MOTOR].history("speed")[-1].value == 2
