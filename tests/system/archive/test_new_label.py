"""An archive that gets a new label keeps what its folders say of partly freed runs."""

import archives
import pytest
from archives import FRAMES, manifest_of
from membership.test_maintenance import await_trains

from archive.test_export import await_freed, resize_disks
from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_partly_freed_run_stays_complete_if_its_files_are_there(rig, is_whole):
    hall, archive = archives.start(rig, rate_hz=10)
    folder = archive / "r0001"
    archives.shrink_disks(hall)
    run = hall.record_when_ready()
    await_freed(hall, run, 4)
    wait_for("the files to go", lambda: "S00000" not in str(hall.stored_files(1)), 60)
    resize_disks(hall, "2000M")
    wait_for("the room", lambda: (hall.cli("status").one()["recording_left_s"] or 0) > 600)
    await_trains(run, 20)
    hall.cli("run", "stop").ok()
    archives.await_archived(hall, 1)
    assert listed(hall, 1)["freed_trains"] < listed(hall, 1)["archived_trains"]

    def endings():
        return [line["complete"] for line in manifest_of(folder) if "complete" in line]

    before = len(endings())
    if not is_whole:
        min(folder.glob(FRAMES)).unlink()
    (archive / "archive.json").unlink()
    hall.cli("archive", "init").ok()
    wait_for("the run to be written again", lambda: len(endings()) > before, 60)
    assert endings()[-1] == is_whole
    assert hall.cli("verify", folder).code == (0 if is_whole else 1)
    assert hall.cli("run", "delete", 1, "--yes").one()["archived"] == is_whole
