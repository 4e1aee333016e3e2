"""Frames of a freed run that turn up on storage go only once the archive is found to have them."""

import shutil

import archives
import expect
import pytest
from archives import fetched, frames_in
from catalog.small_halls import happens

from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import paths_in, wait_for


def backed_up_and_freed(rig):
    hall, archive = archives.start(rig)
    frames = fetched(hall, archives.record(hall), rig.folder / "before")
    for node in hall.spec.nodes("storage"):
        shutil.copytree(hall.folders[node] / "runs", rig.folder / "backup" / node)
    archives.free(hall, 1)
    return hall, archive, frames


def restore_and_start(rig, hall):
    for backup in (rig.folder / "backup").iterdir():
        shutil.copytree(backup, hall.folders[backup.name] / "runs", dirs_exist_ok=True)
    hall.start()


@pytest.mark.parametrize("archive_has", ["all", "nothing", "a part, and is closed"])
def test_frames_from_a_backup_are_archived_again_before_they_go(rig, archive_has):
    hall, archive, frames = backed_up_and_freed(rig)
    folder = archive / "r0001"
    if archive_has == "nothing":
        shutil.rmtree(folder)
    elif archive_has != "all":
        min(folder.glob(archives.FRAMES)).unlink()
        assert hall.cli("export", 1, folder).code == 1
        assert not listed(hall, 1)["archived"]
    hall.kill_everything()
    restore_and_start(rig, hall)
    archives.await_freed(hall, 1)
    wait_for("a whole folder", lambda: hall.cli("verify", folder).code == 0)
    assert frames_in(folder) == frames


def test_frames_from_a_backup_are_served_while_the_archive_is_gone(rig):
    hall, archive, frames = backed_up_and_freed(rig)
    hall.kill_everything()
    shutil.rmtree(archive)
    restore_and_start(rig, hall)
    wait_for("a fetch", lambda: hall.cli("fetch", 1, rig.folder / "out").code == 0)
    assert frames_in(rig.folder / "out") == frames


def test_enough_frames_from_a_backup_are_archived_again_after_their_range_has_moved(rig):
    hall, archive, frames = backed_up_and_freed(rig)
    hall.cli("drain", "storage-2", timeout_s=60).ok()
    hall.cli("drain", "storage-2", "--cancel").ok()
    hall.kill_everything()
    shutil.rmtree(archive / "r0001")
    shutil.rmtree(rig.folder / "backup/storage-1")
    restore_and_start(rig, hall)
    wait_for("a whole folder", lambda: hall.cli("verify", archive / "r0001").code == 0)
    assert frames_in(archive / "r0001") == frames


def test_leftovers_that_the_archive_lacks_hold_up_no_other_range(rig):
    hall, archive = archives.start(rig)
    archives.record(hall, 24)
    runs = hall.folders["storage-0"] / "runs"
    shutil.copytree(runs, rig.folder / "backup")
    archives.free(hall, 1)
    hall.kill_everything()
    for file in (archive / "r0001").glob("*AGIPD*-S0000[012].h5"):
        file.unlink()
    shutil.copytree(rig.folder / "backup", runs, dirs_exist_ok=True)

    def ranges_left():
        files = [*paths_in(runs, "r0001/*AGIPD*"), *paths_in(runs, "r0001/parity*")]
        return {int(file.stem[-5:]) for file in files}

    assert ranges_left() == set(range(6))
    hall.start()
    wait_for("the sound ranges to be freed", lambda: ranges_left() == {0, 1, 2}, 90)


def with_one_nodes_frames_of_a_run_on_tape(rig):
    hall, archive, _ = backed_up_and_freed(rig)
    hall.kill_everything()
    (archive / "r0001").rename(tape := rig.folder / "tape")
    files = sorted((rig.folder / "backup").glob("*/r0001/*S00000.h5"))
    for backup in (rig.folder / "backup").iterdir():
        if backup not in files[0].parents:
            shutil.rmtree(backup)
    restore_and_start(rig, hall)
    expect.warning(hall, "run 1", "still have frames that were freed", timeout_s=60)
    return hall, archive, tape, files[0].parts[-3]


def test_a_drain_hands_over_the_frames_of_a_run_that_has_left_the_archive(rig):
    hall, archive, tape, node = with_one_nodes_frames_of_a_run_on_tape(rig)

    def kept():
        return paths_in(hall.folder, "data/*/runs/r0001/module*")

    hall.cli("drain", node, timeout_s=60).ok()
    assert kept() and not any(node in path.parts for path in kept())
    assert listed(hall, 1)["archived"] and not happens((archive / "r0001").exists, 3)
    tape.rename(archive / "r0001")
    wait_for("the frames to go", lambda: not kept(), 60)


def test_one_nodes_frames_of_a_run_that_has_left_the_archive_stay_and_change_nothing(rig):
    hall, archive, tape, _ = with_one_nodes_frames_of_a_run_on_tape(rig)
    assert listed(hall, 1)["archived"] and hall.stored_files(1)
    assert not (archive / "r0001").exists()
    assert str(archive / "r0001") in hall.cli("fetch", 1, rig.folder / "out").err
    tape.rename(archive / "r0001")
    archives.await_freed(hall, 1)


def test_too_few_frames_change_nothing_though_the_range_has_moved_to_just_their_nodes(rig):
    hall, archive = archives.start(rig, storage=4, modules=4)
    archives.record(hall, 4)
    for node in ("storage-0", "storage-1"):
        shutil.copytree(hall.folders[node] / "runs", rig.folder / "backup" / node)
    archives.free(hall, 1)
    for node in ("storage-2", "storage-3"):
        hall.cli("drain", node, timeout_s=60).ok()
    hall.kill_everything()
    (archive / "r0001").rename(rig.folder / "tape")
    restore_and_start(rig, hall)
    expect.warning(hall, "run 1", "still have frames that were freed", timeout_s=30)
    assert listed(hall, 1)["archived"] and not (archive / "r0001").exists()
