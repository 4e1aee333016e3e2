"""Open bugs of the operator's tools. See the README's known issues."""

import shutil

import archives
import pytest
from test_survival import light, recorded


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


@known("drafts are known by their folder's name alone")
def test_a_fetch_leaves_the_users_own_drafts(rig):
    hall = rig.start(light(rig), dark=False)
    (drafts := rig.folder / "out/.drafts").mkdir(parents=True)
    (drafts / "paper.tex").touch()
    hall.cli("fetch", recorded(hall, 4).run, drafts.parent)
    assert (drafts / "paper.tex").exists()


@known("the edit is kept, and then fails the reading back")
def test_an_export_can_be_repeated_after_its_geometry_was_edited(rig):
    toml = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    hall = rig.start(light(rig, extra_toml=toml))
    hall.cli("export", run := recorded(hall, 4).run, folder := rig.folder / "out").ok()
    with next(folder.glob("*.geom")).open("a") as file:
        file.write("; refined\n")
    assert hall.cli("export", run, folder).code == 0


@known("freed trains are read only where they were freed to")
def test_a_freed_run_is_fetched_from_an_export_once_its_archive_is_gone(rig):
    hall, archive = archives.start(rig)
    archives.free(hall, archives.record(hall))
    hall.cli("export", 1, rig.folder / "export").ok()
    shutil.rmtree(archive / "r0001")
    assert hall.cli("fetch", 1, rig.folder / "out").code == 0


@known("frames that no node has look like those that a forgotten freeing took")
def test_verify_does_not_call_removed_frames_freed(rig):
    hall, _ = archives.start(rig)
    archives.await_archived(hall, run := archives.record(hall))
    for file in (*hall.stored_files(run), *hall.folder.glob("data/*/runs/r0001/parity-*")):
        file.unlink()
    assert "has freed" not in hall.cli("verify", run, as_json=False).text
