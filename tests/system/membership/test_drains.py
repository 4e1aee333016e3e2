"""A storage node is called drained only when the hall can really do without it."""

import subprocess
import time
from contextlib import closing

import expect
import pytest
from halls import need_privileges
from storage.test_survival import light, on, recorded

from membership.test_maintenance import await_trains
from trainline_check.rig import faults
from trainline_check.rig.disks import VolatileDisk, memory_disk, small_disk
from trainline_check.rig.waiting import paths_in, wait_for

NODE = "storage-2"


def stays_undrained(hall, seconds=3):
    until = None
    while until is None or time.monotonic() < until:
        status = hall.cli.status()[NODE]
        assert not status.get("drained")
        if until is None and status.get("draining"):
            until = time.monotonic() + seconds


def a_train_relies_on_it(hall, run):
    """A node that is slow at first can write pieces, and yet be left out of all their trains."""
    complete = sum(row.outcome == "complete" for row in run.history.heard().values())
    elsewhere = dict.fromkeys(range(hall.spec.shape.modules), 0)
    for module in elsewhere:
        for log in paths_in(hall.folder, f"a/*/runs/r{run.run:04}/module{module:02}-*.log"):
            if NODE not in log.parts:
                elsewhere[module] += log.read_bytes().count(b"TLRECORD")
    return min(elsewhere.values()) < complete


@pytest.mark.parametrize("fault", ["restart", "unmounted"])
def test_a_node_is_not_drained_while_the_file_in_progress_is_on_it(rig, fault):
    need_privileges()
    # Shares go by free room. Beside much larger disks it would get no module.
    rig.stack.enter_context(memory_disk(rig.folder / "hall/a", 12_000_000_000))
    disk = VolatileDisk(rig.folder / "hall/a" / NODE, rig.folder / "disk.img", 4_000_000_000)
    rig.stack.enter_context(closing(disk))
    spec = light(rig, trains_per_file=2048, hall_keys={"disks": ["a"]})
    hall = rig.start(spec, dark=False)
    run = hall.record()
    await_trains(run)
    wait_for("a saved piece on it alone", lambda: a_train_relies_on_it(hall, run))
    await_trains(run)
    faults.kill(hall, NODE)
    (hall.folders[NODE] / "drain").touch()
    hall.launch(NODE)
    if fault == "restart":
        stays_undrained(hall)
    else:
        wait_for("its count", lambda: hall.cli.status()[NODE].get("ranges_to_hand_over"))
        with disk.unmounted():
            stays_undrained(hall)
    hall.cli("run", "stop").ok()
    run.wait()
    hall.cli("drain", NODE).ok()
    faults.kill(hall, NODE, "storage-0")
    expect.reads_back(hall, run)


def test_a_drain_that_a_read_only_disk_holds_up_says_so(rig):
    need_privileges()
    runs = rig.folder / "hall/data" / NODE / "runs"
    rig.stack.enter_context(small_disk(runs, 1_000_000_000))
    hall = rig.start(light(rig), dark=False)
    recorded(hall)
    remount = ["mount", "-o", "remount,ro", runs]
    wait_for("no file to be open", lambda: subprocess.run(remount, check=False).returncode == 0)
    reply = hall.cli("drain", NODE, timeout_s=90)
    assert reply.code == 1
    assert "Read-only file system" in reply.text


def test_a_drain_outlasts_a_power_cut(rig):
    need_privileges()
    disk = VolatileDisk(rig.folder / "hall/data/builder-1", rig.folder / "disk.img", 4_000_000_000)
    rig.stack.enter_context(closing(disk))
    hall = rig.start(light(rig), dark=False)
    hall.cli("drain", "builder-1").ok()
    faults.cut_power(hall, [disk])
    hall.start()
    assert hall.cli.status()["builder-1"]["draining"]


def test_the_last_node_of_the_only_other_machine_is_not_drained(rig):
    hall = rig.start(light(rig, **on(0, 0, 1, 1)), dark=False)
    run = recorded(hall)
    hall.cli("drain", "storage-3").ok()
    reply = hall.cli("drain", NODE)
    assert reply.code == 3
    assert "on one machine" in reply.text
    faults.kill(hall, "storage-0", "storage-1")
    expect.reads_back(hall, run)
