"""A lock, when its server restarts with a clock that is ahead for a moment."""

import time

import device_halls
import pytest
from device_halls import SERVERS, await_value, trainline

from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock

TABLES = '[[devices]]\nname = "M"\nclass = "motor"\n' + device_halls.counters(2, 0)


def test_a_lock_lasts_as_long_as_was_asked_whatever_a_restarted_servers_clock_says(rig):
    clock = WrongClock(rig.folder, 0)
    hall, devices = device_halls.start(rig, TABLES, {SERVERS[0]: clock.wrapper})
    devices.timeout = 60
    holder, stranger = devices["M"], trainline.connect(hall.cli.config, timeout=60)["M"]
    holder.lock("scan", 1000)

    def restart(ahead_s):
        faults.kill(hall, SERVERS[0])
        clock.step_to(ahead_s)
        hall.revive(SERVERS[0])
        for motor in holder, stranger:
            await_value(motor, "state", "ON")

    restart(3600)
    assert holder.lockedBy == ""
    clock.step_to(0)
    with pytest.raises(trainline.Refused, match="is locked"):
        stranger.speed = 2

    restart(3600)
    with pytest.raises(trainline.Refused, match="is locked"):
        stranger.speed = 3

    clock.step_to(0)
    holder.lock("scan", 2)
    restart(3600)
    time.sleep(2)
    stranger.speed = 3
    restart(0)
    with pytest.raises(trainline.Refused, match="has expired"):
        holder.speed = 4
