"""Commands go on while their server's disk takes no write, and a stop holds through a crash."""

import time
from contextlib import ExitStack

import device_halls
import expect
import pytest
from device_halls import MOTOR, SERVERS, VALVE, frozen, trainline
from halls import need_privileges

from trainline_check.rig import faults
from trainline_check.rig.disks import filled, small_disk
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import wait_for


def start(rig):
    disks = SlowDisks(rig.folder)
    hall, devices = device_halls.start(rig, wrappers={SERVERS[0]: disks.wrapper(SERVERS[0])})
    return hall, devices, disks


def test_a_stop_is_confirmed_while_the_disk_takes_no_write(rig):
    """Within 3 s, but for one or two that a stall of the whole machine may hold up."""
    hall, devices, disks = start(rig)

    def is_confirmed_within(seconds):
        devices.set(MOTOR, "speed", 1, timeout=60)  # The disk has caught up.
        with disks.capped(SERVERS[0], 1):
            return hall.cli("call", MOTOR, "stop", "--timeout", seconds).code == 0

    assert is_confirmed_within(15)
    assert sum(is_confirmed_within(3) for _ in range(5)) >= 3


MOVE = """
import sys, trainline
motor = trainline.connect(sys.argv[1])[sys.argv[2]]
print(flush=True)
motor.set("targetPosition", 50, timeout=120)
"""


def test_such_a_stop_cancels_a_move_that_reaches_the_servers_next_life(rig):
    hall, devices, disks = start(rig)
    with ExitStack() as stack:
        with faults.paused(hall, SERVERS[0]):
            mover = stack.enter_context(device_halls.python(MOVE, hall.cli.config, MOTOR))
            mover.stdout.readline()
            time.sleep(4)  # Nothing shows that it has given its move.
            stack.enter_context(frozen(mover))
        with disks.capped(SERVERS[0], 1):
            devices.call(MOTOR, "stop", timeout=15)
            faults.kill(hall, SERVERS[0])
        hall.revive(SERVERS[0])
    assert mover.returncode != 0
    assert devices[MOTOR].targetPosition == 0


def ends_as_unknown(command):
    with pytest.raises(trainline.Unknown, match="may not survive a restart"):
        command.wait(20)


def test_motors_move_and_valves_close_while_the_disk_takes_no_write(rig):
    hall, devices, disks = start(rig)
    devices.timeout = 20
    valve = devices[VALVE]
    valve.open().wait()
    with disks.capped(SERVERS[0], 1):
        ends_as_unknown(devices[MOTOR].set("targetPosition", 5))
        assert hall.cli("set", VALVE, "travelTime", 0.2, "--timeout", 2).code == 4
        valve.open()
        ends_as_unknown(valve.call("close"))
        assert (devices[MOTOR].actualPosition, valve.state) == (5, "CLOSED")
        expect.warning(hall, SERVERS[0], "its disk has stalled")
    valve.travelTime = 0.1  # The disk has caught up.
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])
    assert (devices[MOTOR].actualPosition, valve.isOpen) == (5, False)
    assert len(valve.commands()) == 5


def test_a_move_whose_end_a_full_disk_did_not_take_has_not_finished(rig):
    need_privileges()
    (folder := rig.folder / "hall/data" / SERVERS[0]).mkdir(parents=True)
    rig.stack.enter_context(small_disk(folder, 256 << 20))
    hall, devices = device_halls.start(rig)
    devices.timeout = 60
    with filled(folder):
        wait_for("a full disk", lambda: hall.cli("set", MOTOR, "speed", 10).code == 4)
        ends_as_unknown(devices[MOTOR].set("targetPosition", 5))
        ends_as_unknown(devices[VALVE].open())
    devices[MOTOR].move(6)
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])
    assert devices[MOTOR].actualPosition == 6
