"""A run or a folder that is stuck holds up no other's archiving or freeing."""

import fcntl
import os
import signal
import subprocess
from contextlib import suppress

import archives
import expect
import gain_stages as stages
import numpy as np
import pytest
from archives import await_archived, record

from trainline_check.rig.archive import FileFaults, listed
from trainline_check.rig.waiting import wait_for


def test_runs_that_cannot_be_archived_are_named_and_hold_up_no_other(rig):
    hall, archive = archives.start(
        rig, init=False, modules=3, trains_per_file=1, rate_hz=40, frames=2
    )
    for run in range(1, 6):
        record(hall, 30)
        (archive / f"r{run:04}").touch()
    hall.cli("archive", "init").ok()
    await_archived(hall, record(hall))
    for run in range(1, 6):
        expect.warning(hall, f"run {run} cannot be exported", timeout_s=60)


def test_a_damaged_manifest_keeps_no_other_run_from_being_freed(rig):
    hall, archive = archives.start(rig, modules=1, trains_per_file=1, rate_hz=40)
    for trains in (66, 4):
        await_archived(hall, record(hall, trains))
    with (archive / "r0001/manifest.jsonl").open("r+b") as file:
        file.seek(600)
        file.write(b"\0")
    archives.free(hall, 2)
    expect.warning(hall, "run 1", "manifest.jsonl", timeout_s=60)


def test_an_exporter_looks_for_constants_in_no_folder_of_the_users(rig, monkeypatch):
    """Any of them may hang. Here the list of them does."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache := rig.folder / "cache"))
    hall, archive = archives.start(rig)
    hall.take_dark()
    await_archived(hall, record(hall))
    hall.cli("fetch", 2, rig.folder / "out").ok()
    (folders,) = cache.glob("trainline/constants-*")
    folders.unlink()
    os.mkfifo(folders)
    await_archived(hall, record(hall))
    offsets = [archive / run / "calibration/offset.h5" for run in ("r0002", "r0003")]
    assert offsets[0].samefile(offsets[1])


def test_a_run_whose_manifest_is_locked_by_a_paused_exporter_stays_on_the_hall(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper)
    with faults.at("stop", 1, archive / "r0001/manifest.jsonl"):
        record(hall)
        wait_for("the pause", faults.operations)
    await_archived(hall, record(hall))
    assert not listed(hall, 1)["archived"] and hall.stored_files(1)
    frames = archives.fetched(hall, 1, rig.folder / "out")
    for process in hall.processes():
        os.kill(process.pid, signal.SIGCONT)
    await_archived(hall, 1)
    assert archives.frames_in(archive / "r0001") == frames


@pytest.mark.parametrize("imports", [False, True], ids=["start", "import"])
def test_a_hall_from_a_backup_skips_the_run_numbers_in_its_archive(rig, imports):
    (archive := rig.folder / "archive").mkdir()
    hall = rig.start(archives.spec_of(rig, extra_toml=archives.archive_toml(archive)), dark=False)
    hall.cli("archive", "init").ok()

    def start():
        return hall.cli("run", "start", "--trains", 4, "--wait").lines()[0]["run"]

    hall.kill_everything()
    subprocess.run(["cp", "-a", hall.folder / "data", rig.folder / "backup"], check=True)
    hall.start()
    await_archived(hall, start())
    hall.kill_everything()
    (hall.folder / "data").rename(rig.folder / "lost")
    (rig.folder / "backup").rename(hall.folder / "data")
    hall.start()
    if imports:
        shape = hall.spec.shape
        pedestal = np.ones((shape.modules, 1, shape.frames, shape.rows, shape.cols), "f4")
        hall.cli("constants", "import", stages.write(rig.folder / "c.h5", pedestal=pedestal)).ok()
        assert hall.cli("run", "list").one()["run"] == 2
    else:
        assert start() == 2
        await_archived(hall, 2)


def test_an_old_runs_folder_that_hangs_keeps_no_new_run_out_of_the_archive(rig):
    """Whoever opens a file under another's lease waits for 45 s."""
    hall, archive = archives.start(rig)
    await_archived(hall, hall.take_dark().run)
    with (archive / "r0001/manifest.jsonl").open() as manifest:

        def has_lease():
            with suppress(BlockingIOError):
                fcntl.fcntl(manifest, fcntl.F_SETSIG, signal.SIGURG)
                return fcntl.fcntl(manifest, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0

        wait_for("the lease", has_lease)
        run = record(hall)
        wait_for("the new run to be archived", lambda: listed(hall, run)["archived"], 40)
