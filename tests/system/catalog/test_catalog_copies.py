"""The copies of the catalog on a node's disks are checked, and outlast an older data_dir."""

import os
import shutil
import time

from trainline_check.rig.waiting import wait_for


def start(rig):
    keys = {"disks": list("abc"), "redundancy": False}
    return rig.start(rig.spec(storage=1, control=1, builders=1, hall_keys=keys), dark=False)


def record(hall):
    hall.cli("run", "start", "--trains", 1, "--wait").ok()


def listed(hall):
    return [line["run"] for line in hall.cli("run", "list").lines()]


def stop_when_copied(hall):
    """Returns the disks' copies."""
    own = next(hall.folders["storage-0"].glob("catalog-" + "?" * 16))
    copies = [hall.folder / disk / "storage-0" / own.name for disk in "abc"]

    def are_current():
        return all(copy.exists() and copy.read_bytes() == own.read_bytes() for copy in copies)

    wait_for("the copies on the disks", are_current)
    hall.kill_everything()
    return copies


def test_an_old_data_dir_does_not_overwrite_the_disks_copies(rig):
    hall = start(rig)
    record(hall)
    stop_when_copied(hall)
    shutil.copytree(hall.folder / "data", rig.folder / "backup")
    hall.start()
    record(hall)
    stop_when_copied(hall)
    shutil.rmtree(hall.folder / "data")
    (rig.folder / "backup").rename(hall.folder / "data")
    hall.start()
    assert listed(hall) == [1, 2]


def test_a_damaged_copy_is_passed_over_though_it_is_the_newest(rig):
    hall = start(rig)
    for _ in range(3):
        record(hall)
    copy = stop_when_copied(hall)[0]
    damaged = bytearray(copy.read_bytes())
    damaged[len(damaged) // 6] ^= 0x10
    copy.write_bytes(damaged)
    os.utime(copy, (time.time() + 60,) * 2)
    shutil.rmtree(hall.folder / "data")
    hall.start()
    assert listed(hall) == [1, 2, 3]


def test_a_clean_stop_renews_the_disks_copies(rig):
    hall = start(rig)
    for runs in (1, 2, 3):
        record(hall)
        hall.cli("down").ok()
        shutil.rmtree(hall.folder / "data")
        hall.start()
        assert len(listed(hall)) == runs
