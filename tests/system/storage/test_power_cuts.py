"""The whole hall loses power, with every unsynced write, and all that was reported saved stays."""

import time
from contextlib import closing
from pathlib import Path

import expect
import pytest
from halls import moment, need_privileges

from trainline_check.rig import faults
from trainline_check.rig.disks import VolatileDisk
from trainline_check.rig.waiting import sleep_until, wait_for


@pytest.fixture
def disks(rig):
    """One for each node that stores anything, so that no node's fsync serves another."""
    need_privileges()
    if not Path("/dev/loop-control").exists():
        pytest.skip("needs loop devices")
    return [
        rig.stack.enter_context(
            closing(VolatileDisk(rig.folder / "hall/data" / node, rig.folder / node, 100 << 30))
        )
        for node in rig.base.nodes("storage", "control")
    ]


def await_verdict(run, train):
    wait_for(f"the verdict on {train}", lambda: train in run.history.heard(), 30, 0.002)


def recovers(hall, run, saved):
    hall.start()
    run.wait(timeout_s=50)
    expect.reads_back(hall, run)
    expect.repaired(hall, run)
    expect.complete(run, [saved])
    expect.stored_pixels_right(hall, run)
    expect.flawless(hall, hall.record(seconds=1))


@pytest.mark.parametrize(
    ("when", "seconds", "again_after_s"),
    [
        ("run-start", None, None),
        ("hit-burst", 60, 2.0),
        ("file-end", None, 0.7),
        ("file-end", 60, None),
        ("run-end", 5, 2.0),
    ],
)
def test_power_fails_just_after_a_train_is_reported_saved(rig, disks, when, seconds, again_after_s):
    hall = rig.start()
    run = hall.record(seconds=seconds)
    await_verdict(run, train := moment(hall, run, when))
    faults.cut_power(hall, disks)
    if again_after_s:
        hall.launch(*hall.spec.nodes())
        sleep_until(time.time() + again_after_s)
        faults.cut_power(hall, disks)
    recovers(hall, run, train)


def test_power_fails_once_the_hall_has_closed_a_run_that_crashed(rig, disks):
    """After a crash the nodes can read their unsynced writes, and must not take them for saved."""
    hall = rig.start()
    run = hall.record()
    await_verdict(run, train := moment(hall, run, "file-end"))
    hall.kill_everything()
    hall.start()
    run.wait(timeout_s=50)
    faults.cut_power(hall, disks)
    recovers(hall, run, train)
