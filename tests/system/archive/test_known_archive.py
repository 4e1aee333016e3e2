"""Open bugs of the archive, export and fetch."""

import archives
import pytest
from archives import FRAMES, damage_last_train

from archive.test_only_copy import chunks_by_train, with_freed_run
from trainline_check.rig.archive import FileFaults, listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="nobody may take a manifest's lock from a paused exporter")
def test_an_exporter_that_is_paused_with_a_manifests_lock_does_not_hold_up_its_run(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper)
    with faults.at("stop", 1, archive / "r0001/manifest.jsonl"):
        archives.record(hall)
        wait_for("the run to be archived", lambda: listed(hall, 1)["archived"], 10)


@pytest.mark.xfail(reason="an export is withdrawn at the first freed train that it cannot read")
def test_an_export_gets_all_but_a_freed_train_that_is_damaged_in_the_archive(rig):
    hall, folder, _ = with_freed_run(rig)
    sound = {path.name: chunks_by_train(path) for path in folder.glob(FRAMES)}
    damage_last_train(damaged := min(folder.glob(FRAMES)))
    sound[damaged.name].pop()
    reply = hall.cli("export", 1, rest := rig.folder / "rest")
    assert (reply.code, f"{damaged.name} is damaged" in reply.text) == (1, True), reply.text
    assert {path.name: chunks_by_train(path) for path in rest.glob(FRAMES)} == sound
