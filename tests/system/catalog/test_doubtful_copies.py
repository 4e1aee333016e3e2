"""What the hall says of a copy fits what is there, and what is in doubt holds up nothing else."""

import os

import archives
import h5py
import pytest
from device_halls import trainline
from disks import test_several_disks as disks
from membership.test_membership import edit
from storage.test_survival import light, recorded

from catalog.test_stale_catalog import copy_folders, put_back
from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.disks import leave_free
from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("spoil", [os.unlink, archives.damage_last_train])
def test_a_run_is_no_longer_called_archived_once_an_export_has_missed_a_freed_file(rig, spoil):
    hall, archive = archives.start(rig)
    archives.free(hall, archives.record(hall))
    file = min((folder := archive / "r0001").glob(archives.FRAMES))
    backup = file.read_bytes()
    spoil(file)
    assert hall.cli("export", 1, folder).code == 1
    assert not listed(hall, 1)["archived"]
    file.write_bytes(backup)
    hall.cli("export", 1, folder).ok()
    assert listed(hall, 1)["archived"]
    hall.cli("verify", folder).ok()


def test_a_former_archive_can_be_mended_after_an_export_has_missed_a_file(rig):
    hall, archive = archives.start(rig)
    archives.free(hall, archives.record(hall))
    hall.kill_everything()
    archives.move_archive(rig, hall, rig.folder / "new")
    hall.start()
    hall.cli("archive", "init").ok()
    file = min((folder := archive / "r0001").glob(archives.FRAMES))
    backup = file.rename(rig.folder / "backup")
    assert hall.cli("export", 1, folder).code == 1
    assert not listed(hall, 1)["archived"]
    backup.rename(file)
    hall.cli("export", 1, folder).ok()
    assert listed(hall, 1)["archived"]


def test_a_connection_reads_from_nodes_that_were_added_to_its_file(rig):
    hall = rig.start(light(rig, storage=2, modules=4), dark=False)
    connection = trainline.connect(hall.cli.config)
    edit(rig, hall, storage=4)
    hall.revive("storage-2", "storage-3")
    for node in ("storage-0", "storage-1"):
        hall.cli("drain", node).ok()
    assert connection.run(recorded(hall, 4).run).verify() == []


def test_a_fetch_does_without_earlier_folders_that_hang(rig, monkeypatch):
    """Here the list of them does."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache := rig.folder / "cache"))
    hall = rig.start(light(rig))
    run = recorded(hall, 4).run
    hall.cli("fetch", run, rig.folder / "first").ok()
    (folders,) = cache.glob("trainline/constants-*")
    folders.unlink()
    os.mkfifo(folders)
    hall.cli("fetch", run, rig.folder / "second", timeout_s=60).ok()
    hall.cli("verify", rig.folder / "second").ok()


def test_a_manifest_that_has_lost_a_module_is_not_believed(rig):
    hall = rig.start(light(rig, modules=2), dark=False)
    hall.cli("fetch", recorded(hall, 4).run, folder := rig.folder / "out").ok()
    heading, *rest = archives.manifest_of(folder)
    archives.write_manifest(folder, [heading | {"modules": [1, 1]}, *rest])
    assert hall.cli("verify", folder).code == 1
    with pytest.raises(trainline.Failed):
        trainline.open_run(folder)


def test_a_strangers_file_does_not_keep_a_disk_leaving(rig):
    hall = rig.start(disks.with_disks(rig, "a"), dark=False)
    recorded(hall, 4)
    theirs = hall.folder / "a" / disks.NODE / "runs/r0001/CORR-R0001-AGIPD00-S00000.h5"
    h5py.File(theirs, "w").close()
    disks.restart_with(rig, hall, disks.with_disks(rig, "b"))
    wait_for("the disk to be left", lambda: set(disks.disks_of(hall)) == {"b"})
    assert theirs.exists()
    wait_for("the run to be whole", lambda: hall.cli("verify", 1).code == 0)


def test_freed_trains_are_missed_and_still_fetched_after_all_catalogs_are_put_back(rig):
    hall, _ = archives.start(rig)
    archives.await_archived(hall, run := archives.record(hall))
    with faults.paused(hall, *hall.spec.nodes("control", "storage")):
        copy_folders(hall, hall.spec.nodes("control"))
        copies = {it: it.read_bytes() for it in hall.folder.glob("data/storage-*/catalog-*")}
    archives.free(hall, run)
    hall.kill_everything()
    put_back(hall, hall.spec.nodes("control"))
    for path, then in copies.items():
        leave_free(path.parent, 2000 * archives.MB)
        path.write_bytes(then)
    hall.start()
    assert listed(hall, run)["freed_trains"] == 0
    assert hall.cli("verify", run).code == 1
    hall.cli("fetch", run, rig.folder / "out").ok()
    hall.cli("verify", rig.folder / "out").ok()
