"""The power fails at some of the operations by which a run's folder is written, and at the end."""

import shutil
import subprocess

import archives
import pytest
from archives import fetched, frames_in, record
from halls import need_privileges
from storage.test_file_faults import fetch_under, operations

from trainline_check.rig.archive import FileFaults
from trainline_check.rig.disks import VolatileDisk
from trainline_check.rig.waiting import wait_for

some_operations = pytest.mark.parametrize("number", [4, 10, 16, 20])


def volatile_disk(rig, name):
    need_privileges()
    disk = VolatileDisk(rig.folder / name, rig.folder / f"{name}.img", 200 * archives.MB)
    rig.stack.callback(disk.close)
    return disk


def cut_all_power(hall, disk):
    hall.kill_everything()
    disk.cut_power()
    disk.restore_power()


def test_a_fetch_is_resumed_and_then_lasts(rig):
    disk, faults = volatile_disk(rig, "disk"), FileFaults(rig.folder)
    hall = rig.start(archives.spec_of(rig, modules=1))
    frames = fetched(hall, run := record(hall, 4), rig.folder / "before")
    for number in operations(faults, 3, 9):
        with faults.at("die", number, folder := rig.folder / f"disk/{number:03}"):
            fetch_under(faults, hall, run, folder)
        for command in (["fetch", run, folder], ["verify", folder]):
            disk.cut_power()
            disk.restore_power()
            hall.cli(*command).ok()
        assert frames_in(folder) == frames


@some_operations
def test_an_export_is_resumed_and_then_lasts(rig, number):
    disk, faults = volatile_disk(rig, "disk"), FileFaults(rig.folder)
    spec = archives.spec_of(rig, modules=1)
    wrappers = dict.fromkeys(spec.nodes("storage"), faults.wrapper)
    hall = rig.start(spec, dark=False, wrappers=wrappers)
    frames = fetched(hall, record(hall, 2), rig.folder / "before")
    with faults.at("stop", number, folder := rig.folder / "disk/out"):
        with subprocess.Popen(hall.cli.argv("export", 1, folder)) as command:
            try:
                wait_for("the operation", lambda: faults.operations() >= number)
            finally:
                command.kill()
        cut_all_power(hall, disk)
    hall.start()
    hall.cli("export", 1, folder).ok()
    cut_all_power(hall, disk)
    hall.cli("verify", folder).ok()
    assert frames_in(folder) == frames


@some_operations
def test_a_run_is_freed_only_once_its_archived_copy_lasts(rig, number):
    disk, faults = volatile_disk(rig, "archive"), FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper, modules=1)
    with faults.at("stop", number, folder := archive / "r0001"):
        frames = fetched(hall, record(hall, 2), rig.folder / "before")
        archives.shrink_disks(hall)
        wait_for("the operation", lambda: faults.operations() >= number)
        cut_all_power(hall, disk)
    hall.start()
    archives.await_freed(hall, 1)
    cut_all_power(hall, disk)
    hall.cli("verify", folder).ok()
    assert frames_in(folder) == frames


def test_files_that_were_copied_into_an_exports_folder_are_synced(rig):
    faults = FileFaults(rig.folder)
    spec = archives.spec_of(rig, modules=1)
    wrappers = dict.fromkeys(spec.nodes("storage"), faults.wrapper)
    hall = rig.start(spec, dark=False, wrappers=wrappers)
    record(hall, 2)
    hall.cli("export", 1, original := rig.folder / "original").ok()
    shutil.copytree(original, folder := rig.folder / "out")
    (file,) = folder.glob(archives.FRAMES)
    with faults.at("fail", 0, file):  # It only counts.
        hall.cli("export", 1, folder).ok()
    assert faults.operations() > 0


def test_a_file_in_the_archive_is_synced_before_the_hall_frees_its_own(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper, modules=1)
    archives.await_archived(hall, record(hall, 2))
    (file,) = (archive / "r0001").glob(archives.FRAMES)
    with faults.at("fail", 0, file):
        archives.free(hall, 1)
    assert faults.operations() > 0
