"""Trains that the storage nodes no longer have are read wherever the hall has put them."""

import json
import shutil
import time

import archives
import expect
from archives import FRAMES, damage_last_train, fetched, frames_in

from archive.test_only_copy import with_freed_run
from trainline_check.rig import faults
from trainline_check.rig.archive import listed, unmounted
from trainline_check.rig.waiting import wait_for


def test_an_export_stands_in_for_the_archive_and_mends_it(rig):
    hall, folder, frames = with_freed_run(rig)
    hall.cli("export", 1, export := rig.folder / "export").ok()
    shutil.rmtree(folder)
    assert fetched(hall, 1, rig.folder / "out") == frames
    reply = hall.cli("verify", 1)
    assert (reply.code, json.loads(reply.out)["unreadable_trains"]) == (1, 0)
    assert f"keep {export}" in reply.out
    hall.cli("export", 1, folder).ok()
    hall.cli("verify", 1).ok()
    wait_for("the manifest's last line", lambda: hall.cli("verify", folder).code == 0)
    assert frames_in(folder) == frames


def test_two_damaged_copies_give_a_whole_run(rig):
    hall, folder, frames = with_freed_run(rig)
    hall.cli("export", 1, export := rig.folder / "export").ok()
    damage_last_train(next(folder.glob("*AGIPD00-S00000.h5")))
    damage_last_train(next(export.glob("*AGIPD01-S00000.h5")))
    assert fetched(hall, 1, rig.folder / "out") == frames
    assert json.loads(hall.cli("verify", 1).out)["unreadable_trains"] == 0
    damage_last_train(next(export.glob("*AGIPD00-S00000.h5")))
    assert hall.cli("fetch", 1, rig.folder / "less").code == 1
    assert json.loads(hall.cli("verify", 1).out)["unreadable_trains"] > 0


def test_a_former_archive_may_go_once_its_run_has_been_exported_to_the_new_one(rig):
    hall, folder, frames = with_freed_run(rig)
    hall.kill_everything()
    archives.move_archive(rig, hall, new := rig.folder / "new")
    hall.start()
    hall.cli("archive", "init").ok()
    hall.cli("export", 1, new / folder.name).ok()
    shutil.rmtree(folder.parent)
    assert fetched(hall, 1, rig.folder / "out") == frames
    hall.cli("verify", 1).ok()


def test_verify_does_not_call_removed_frames_freed(rig):
    hall, _ = archives.start(rig)
    archives.await_archived(hall, run := archives.record(hall))
    hall.kill_everything()
    for pattern in (FRAMES, "parity-*", "module*"):
        for file in hall.folder.glob(f"data/*/runs/r0001/{pattern}"):
            file.unlink()
    hall.start()

    def said():
        reply = hall.cli("verify", run)
        report = json.loads(reply.out)
        assert (reply.code, report["freed_trains"]) == (1, 0)
        return report["unreadable_trains"] == report["trains"] > 0

    wait_for("verify to miss the frames", said)


def test_an_archive_may_get_a_new_label_and_a_new_path(rig):
    hall, folder, frames = with_freed_run(rig)
    hall.kill_everything()
    (folder.parent / "archive.json").unlink()
    archives.move_archive(rig, hall, folder.parent.rename(rig.folder / "new"))
    hall.start()
    hall.cli("archive", "init").ok()
    assert fetched(hall, 1, rig.folder / "out") == frames
    hall.cli("verify", 1).ok()


def test_verify_does_not_look_for_lost_trains_in_the_archive(rig):
    hall, archive = archives.start(rig)
    run = hall.record_when_ready()
    faults.kill(hall, *hall.spec.nodes("frontend"))
    time.sleep(1)  # The trains of several files.
    hall.revive(*hall.spec.nodes("frontend"))
    wait_for("a range of lost trains", lambda: listed(hall, 1)["lost"] >= 8)
    hall.cli("run", "stop").ok()
    run.wait()
    archives.await_archived(hall, 1)
    with unmounted(archive):
        hall.cli("verify", 1).ok()


def test_only_copies_among_the_drafts_outlast_the_manifest(rig):
    hall, folder, frames = with_freed_run(rig)
    (leaving := folder / ".drafts/leaving").mkdir(parents=True)  # As 0.3.1 could leave it.
    for path in folder.glob(FRAMES):
        path.rename(leaving / path.name)
    (folder / "manifest.jsonl").unlink()
    hall.cli("export", 1, folder).ok()
    assert frames_in(folder) == frames


def test_a_run_that_the_archives_copy_lacks_is_found_where_the_archive_was(rig):
    hall, folder, frames = with_freed_run(rig)
    hall.kill_everything()
    archives.move_archive(rig, hall, new := rig.folder / "new")
    shutil.copy(folder.parent / "archive.json", new)
    hall.start()
    wait_for("the move", lambda: str(new) in hall.cli("run", "show", 1, as_json=False).out)
    assert str(folder) in hall.cli("run", "show", 1, as_json=False).out
    assert fetched(hall, 1, rig.folder / "out") == frames
    reply = hall.cli("verify", 1)
    assert reply.code == 1 and f"keep {folder}" in reply.out
    expect.warning(hall, "run 1", f"it lacks trains that are in {folder}")
    hall.cli("export", 1, new / folder.name).ok()
    assert frames_in(new / folder.name) == frames
    wait_for("the warning to go", lambda: "it lacks trains" not in hall.cli("status").out)
