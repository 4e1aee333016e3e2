"""Each operation by which a run's folder is written fails in turn, or is its process's last."""

import itertools
import shutil
import subprocess

import archives
import pytest
from archives import fetched, frames_in, record
from halls import need_privileges

from trainline_check.rig.archive import FileFaults
from trainline_check.rig.disks import VolatileDisk

each_fault = pytest.mark.parametrize("fault", ["fail", "die"])


def in_shares(count):
    """Deals the operations out to that many tests, to keep each short."""
    shares = [(first, count) for first in range(1, count + 1)]
    return pytest.mark.parametrize("share", shares, ids=lambda share: str(share[0]))


def operations(faults, first, step):
    for number in itertools.count(first, step):
        yield number
        if faults.operations() < number:
            assert number > 20
            return


def fetch_under(faults, hall, run, folder):
    """It may fail or be ended, but not crash."""
    argv = [*faults.wrapper, *hall.cli.argv("fetch", run, folder)]
    assert subprocess.run(argv, timeout=120, check=False).returncode in (0, 1, 9)


@each_fault
@in_shares(4)
def test_a_fetch_is_resumed(rig, fault, share):
    hall, faults = rig.start(archives.spec_of(rig, modules=1)), FileFaults(rig.folder)
    run, folder = record(hall, 4), rig.folder / "out"
    frames = fetched(hall, run, folder)
    for number in operations(faults, *share):
        shutil.rmtree(folder)
        with faults.at(fault, number, folder):
            fetch_under(faults, hall, run, folder)
        assert fetched(hall, run, folder) == frames
        assert not (folder / "changed").exists()


@each_fault
@in_shares(4)
def test_a_fetch_that_relabels_the_only_copy_never_takes_it_away(rig, fault, share):
    (hall, archive), faults = archives.start(rig), FileFaults(rig.folder)
    archives.free(hall, record(hall, 4))
    frames = frames_in(folder := archive / "r0001")
    for number in operations(faults, *share):
        hall.cli("run", "edit", 1, "--sample", number).ok()
        with faults.at(fault, number, folder):
            fetch_under(faults, hall, 1, folder)
        assert frames_in(folder) == frames
        assert fetched(hall, 1, folder) == frames
        assert not (folder / "changed").exists()


def test_a_power_cut_while_the_only_copy_is_relabelled_costs_nothing(rig):
    need_privileges()
    disk = VolatileDisk(rig.folder / "archive", rig.folder / "archive.img", 200 * archives.MB)
    rig.stack.callback(disk.close)
    (hall, archive), faults = archives.start(rig), FileFaults(rig.folder)
    archives.free(hall, record(hall, 4))
    frames = frames_in(folder := archive / "r0001")
    hall.kill_everything()  # Its exporters would keep the disk from being unmounted.
    archives.move_archive(rig, hall, rig.folder / "new")
    hall.start()
    for number in operations(faults, 1, 3):
        hall.cli("run", "edit", 1, "--sample", number).ok()
        with faults.at("die", number, folder):
            fetch_under(faults, hall, 1, folder)
        disk.cut_power()
        disk.restore_power()
        assert frames_in(folder) == frames
        assert fetched(hall, 1, folder) == frames


@each_fault
@in_shares(10)
def test_an_export_is_resumed(rig, fault, share):
    faults, spec = FileFaults(rig.folder), archives.spec_of(rig, modules=1)
    wrappers = dict.fromkeys(spec.nodes("storage"), faults.wrapper)
    hall = rig.start(spec, dark=False, wrappers=wrappers)
    frames = fetched(hall, record(hall, 2), rig.folder / "before")
    for number in operations(faults, *share):
        with faults.at(fault, number, folder := rig.folder / f"out-{number:03}"):
            first = hall.cli("export", 1, folder)
        if first.code != 0:
            hall.cli("export", 1, folder).ok()
        hall.cli("verify", folder).ok()
        assert frames_in(folder) == frames


@each_fault
@in_shares(10)
def test_a_run_is_archived_and_freed_all_the_same(rig, fault, share):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper, modules=1)
    archives.shrink_disks(hall)
    for number in operations(faults, *share):
        with faults.at(fault, number, archive):
            archives.await_freed(hall, run := record(hall, 2))
        hall.cli("verify", run).ok()
        hall.cli("verify", archive / f"r{run:04}").ok()
