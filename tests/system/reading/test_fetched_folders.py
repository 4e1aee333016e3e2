"""What a user does to a fetched folder survives, and reaches no other folder."""

import itertools
import json
import os
import subprocess
import sys

import archives
import h5py
import pytest
from archives import FRAMES, fetched, manifest_of, record, write_manifest
from device_halls import trainline
from halls import need_privileges

from trainline_check.rig.archive import FileFaults
from trainline_check.rig.disks import small_disk


def annotate(path):
    with h5py.File(path, "a") as file:
        file["my_results"] = [1, 2, 3]
    return path.read_bytes()


def test_edits_of_files_that_a_failed_fetch_never_listed_are_kept(rig):
    hall = rig.start(archives.spec_of(rig))
    frames = fetched(hall, record(hall), folder := rig.folder / "out")
    write_manifest(folder, [it for it in manifest_of(folder) if not {"files", "complete"} & {*it}])
    names = [min(frames), "CORR-R0002-DA02-S00000.h5", "calibration/pixels.h5"]
    edits = {name: annotate(folder / name) for name in names}
    assert fetched(hall, 2, folder) == frames
    kept = folder / "changed"
    assert {str(it.relative_to(kept)): it.read_bytes() for it in kept.rglob("*.h5")} == edits


def test_a_manifest_that_cannot_be_read_is_not_taken_for_none(rig):
    hall, faults = rig.start(archives.spec_of(rig), dark=False), FileFaults(rig.folder)
    fetched(hall, record(hall), folder := rig.folder / "out")
    edit, manifest = annotate(path := min(folder.glob(FRAMES))), manifest_of(folder)
    argv = [*faults.wrapper, *hall.cli.argv("fetch", 1, folder)]
    for good_reads in range(6):  # It is read to its end three times.
        with faults.at("unreadable", good_reads, folder / "manifest.jsonl"):
            done = subprocess.run(argv, capture_output=True, text=True, check=False)
        assert (path.read_bytes() == edit, manifest_of(folder)) == (True, manifest)
        assert (done.returncode, "Input/output error" in done.stderr) == (1, True), done.stderr


def test_constants_are_shared_read_only_and_never_with_an_export(rig):
    hall = rig.start(archives.spec_of(rig))
    record(hall)
    order = {"a": "export", "b": "fetch", "c": "export", "d": "fetch"}
    for name, command in order.items():
        hall.cli(command, 2, rig.folder / name).ok()
    for file in ("offset.h5", "pixels.h5"):
        found = [(rig.folder / name / "calibration" / file).stat() for name in order]
        assert [it.st_nlink for it in found] == [1, 2, 1, 2]
        assert not found[1].st_mode & 0o222


def test_verify_names_any_file_that_readers_would_take_in(rig):
    hall = rig.start(archives.spec_of(rig), dark=False)
    fetched(hall, record(hall), folder := rig.folder / "out")
    for name in ("overview.h5", "notes.txt", "hits.h5"):
        (folder / name).touch()
    reply = hall.cli("verify", folder)
    assert [it.split()[0] for it in json.loads(reply.out)["problems"]] == ["hits.h5"]
    assert reply.code == 1


def test_a_fetch_adds_the_trains_that_an_export_by_0_3_1_did_not_note_as_given_up(rig):
    hall = rig.start(archives.spec_of(rig), dark=False)
    frames = fetched(hall, record(hall), folder := rig.folder / "out")
    lines = manifest_of(folder)
    for line in lines:
        if line.get("sequence") == 1:
            line |= {"files": [], "saved_trains": 0, "stored_bytes": 0}
    write_manifest(folder, lines)
    for path in folder.glob("*AGIPD*-S00001.h5"):
        path.unlink()
    assert fetched(hall, 1, folder) == frames

    def is_renewed():
        lines = len(manifest_of(folder))
        assert fetched(hall, 1, folder) == frames
        return any("replaces" in line for line in manifest_of(folder)[lines:])

    assert not is_renewed()
    lines = manifest_of(folder)
    for line in lines:
        if line.get("stored_bytes"):  # As if a train had been partial.
            line["stored_bytes"] -= 100
    write_manifest(folder, lines)
    assert is_renewed()


def test_a_fetch_fills_the_gaps_that_a_failed_export_has_left(rig):
    hall = rig.start(archives.spec_of(rig), dark=False)
    frames = fetched(hall, record(hall, 12), folder := rig.folder / "out")
    for gap in (0, 1):
        unlisted = {"batch": "frames", "sequence": gap}.items()
        write_manifest(folder, [it for it in manifest_of(folder) if not unlisted <= it.items()])
        for path in folder.glob(f"*AGIPD*-S0000{gap}.h5"):
            path.unlink()
        assert hall.cli("verify", folder).code == 1
        assert fetched(hall, 1, folder) == frames


def test_an_export_does_not_double_the_trains_of_short_files_from_0_2_0(rig):
    hall = rig.start(archives.spec_of(rig), dark=False)
    fetched(hall, record(hall), folder := rig.folder / "out")
    # That release numbered its short batches like ranges: the third may lie in the second range.
    *lines, end = manifest_of(folder)
    second = next(it for it in lines if it.get("sequence") == 1 and "files" in it)
    third = second | {"sequence": 2, "first_train": second["last_train"], "files": []}
    shortened = second | {"last_train": second["last_train"] - 1, "saved_trains": 3}
    write_manifest(folder, [*lines, shortened, third | {"saved_trains": 1}, end])
    reply = hall.cli("export", 1, folder)
    assert (reply.code, "short files" in reply.err) == (1, True), reply.text

    write_manifest(folder, [*lines, third | {"saved_trains": 1}, end])  # As 0.3.1 exported it.
    assert "some trains twice" in hall.cli("verify", folder).out
    hall.cli("fetch", 1, folder).ok()
    assert hall.cli("verify", folder).one()["trains"] == 8


FETCH_IN_PYTHON = """
import sys
from device_halls import trainline
try:
    trainline.connect(sys.argv[1]).run(2).fetch(sys.argv[2])
except trainline.Failed as error:
    sys.exit(f"failed: {error}")
"""


def test_a_disk_that_fills_at_any_point_is_a_failure_and_no_crash(rig):
    need_privileges()
    hall = rig.start(archives.spec_of(rig, modules=1, frames=2))
    record(hall, 2)
    folder = rig.folder / "small/out"
    python = [sys.executable, "-c", FETCH_IN_PYTHON, hall.cli.config, folder]
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    for pages in itertools.count(1):
        argv = python if pages % 6 == 0 else hall.cli.argv("fetch", 2, folder)
        with small_disk(folder.parent, 4096 * pages):
            done = subprocess.run(argv, capture_output=True, text=True, env=env, check=False)
        if done.returncode == 0:
            break
        assert (done.returncode, "No space left" in done.stderr) == (1, True), done.stderr
        assert "Traceback" not in done.stderr
    assert pages > 12


def test_python_does_not_take_an_empty_name_for_the_current_folder(rig, monkeypatch):
    hall = rig.start(archives.spec_of(rig), dark=False)
    run = trainline.connect(hall.cli.config).run(record(hall))
    monkeypatch.chdir(rig.folder)
    with pytest.raises(trainline.TrainlineError, match="must have a name"):
        run.export("")
