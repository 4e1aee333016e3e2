"""A run or a folder that is stuck holds up no other's archiving or freeing."""

import os

import archives
import expect
from archives import await_archived, record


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
