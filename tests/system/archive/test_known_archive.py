"""Open bugs of the archive, export and fetch."""

import fcntl
import shutil
import signal
from contextlib import suppress

import archives
import pytest
from catalog.small_halls import happens

from trainline_check.rig.archive import FileFaults, listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="nobody may take a manifest's lock from a paused exporter")
def test_an_exporter_that_is_paused_with_a_manifests_lock_does_not_hold_up_its_run(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper)
    with faults.at("stop", 1, archive / "r0001/manifest.jsonl"):
        archives.record(hall)
        wait_for("the run to be archived", lambda: listed(hall, 1)["archived"], 10)


@pytest.mark.xfail(reason="an archive's label at another path renames every run's folder, unseen")
def test_a_run_that_a_copy_of_the_archive_lacks_is_fetched_from_the_original(rig):
    hall, archive = archives.start(rig)
    shutil.copytree(archive, copy := rig.folder / "copy")
    archives.free(hall, run := archives.record(hall))
    hall.cli("down").ok()
    archives.move_archive(rig, hall, copy)
    hall.start()
    hall.cli("archive", "init").ok()
    happens(lambda: str(copy) in hall.cli("run", "show", run, as_json=False).out, 60)
    fetched = hall.cli("fetch", run, rig.folder / "out")
    assert fetched.code == 0, fetched.err


def hold_up_opens(file):
    """As if it had gone to tape. The kernel ends the lease after fs.lease-break-time."""
    fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
    with suppress(BlockingIOError):
        return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0


@pytest.mark.xfail(
    reason="to link constants, the exporter reads other manifests with no time limit"
)
def test_old_folders_that_hang_keep_no_new_run_out_of_the_archive(rig):
    hall, archive = archives.start(rig)
    hall.take_dark()
    for _ in range(3):  # Each hangs for only 45 s.
        old = hall.record_when_ready("--trains", 2, "--processing", "raw").run
        archives.await_archived(hall, old)
        manifest = rig.stack.enter_context((archive / f"r{old:04}/manifest.jsonl").open())
        wait_for("a lease", lambda file=manifest: hold_up_opens(file))
    new = archives.record(hall)
    assert happens(lambda: listed(hall, new)["archived"], 15)
