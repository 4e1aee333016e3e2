"""Open bugs of the archive, export and fetch."""

import shutil

import archives
import pytest

from archive.test_only_copy import with_freed_run
from trainline_check.rig.archive import FileFaults, listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="nobody may take a manifest's lock from a paused exporter")
def test_an_exporter_that_is_paused_with_a_manifests_lock_does_not_hold_up_its_run(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper)
    with faults.at("stop", 1, archive / "r0001/manifest.jsonl"):
        archives.record(hall)
        wait_for("the run to be archived", lambda: listed(hall, 1)["archived"], 10)


@pytest.mark.xfail(reason="an export by hand into an archive does not move with that archive")
def test_a_freed_run_that_was_exported_to_a_new_archive_moves_with_it(rig):
    hall, folder, _ = with_freed_run(rig)
    hall.kill_everything()
    archives.move_archive(rig, hall, new := rig.folder / "new")
    hall.start()
    hall.cli("archive", "init").ok()
    hall.cli("export", 1, new / folder.name).ok()
    shutil.rmtree(folder.parent)
    hall.kill_everything()
    archives.move_archive(rig, hall, new.rename(rig.folder / "moved"))
    hall.start()
    archives.await_archived(hall, archives.record(hall))
    assert hall.cli("run", "delete", 1, "--yes").one()["archived"]
