"""A fetch or export destroys nothing that the user keeps in its folder."""

import archives
import pytest

each_command = pytest.mark.parametrize("command", ["fetch", "export"])
MINE = '{"mine": 1}'


def with_run(rig):
    hall = rig.start(archives.spec_of(rig), dark=False)
    return hall, archives.record(hall, 4)


def plant(folder, names):
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(MINE)


@each_command
def test_only_the_runs_own_drafts_are_removed(rig, command):
    (hall, run), folder = with_run(rig), rig.folder / "out"
    mine = ["paper.tex", "calibration/notes", "old/r0001.geom", "RAW-R0002-AGIPD00-S00000.h5"]
    mine = [*(f".drafts/{name}" for name in mine), ".drafts-old/paper.tex", ".drafts-2"]
    stale = ["RAW-R0001-AGIPD00-S900000000.h5.part", "calibration/pixels.h5", "gone/r0001-001.nxs"]
    plant(folder, [*mine, *(f".drafts/{name}" for name in stale)])
    hall.cli(command, run, folder).ok()
    hall.cli("run", "edit", run, "--sample", "salt").ok()
    hall.cli("fetch", run, folder).ok()
    hall.cli("verify", folder).ok()
    left = [str(path.relative_to(folder)) for path in folder.rglob("*") if path.is_file()]
    assert {name for name in left if name.startswith(".")} == set(mine)


@each_command
def test_what_is_in_the_way_is_named_and_kept(rig, command):
    hall, run = with_run(rig)
    for number, name in enumerate(["manifest.jsonl", ".drafts", ".drafts/gone/paper.tex"]):
        plant(folder := rig.folder / f"out-{number}", [name])
        reply = hall.cli(command, run, folder)
        assert (reply.code, name.removesuffix("/paper.tex") in reply.text) == (1, True), reply.text
        assert (folder / name).read_text() == MINE


def test_a_manifest_whose_first_line_was_torn_is_begun_again(rig):
    hall, run = with_run(rig)
    for number, torn in enumerate(["", '{"train', '{"trainline_manifest":1,"ha', "\0" * 200]):
        (folder := rig.folder / f"out-{number}").mkdir()
        (folder / "manifest.jsonl").write_text(torn)
        archives.fetched(hall, run, folder)


def test_an_export_sets_an_edited_geometry_aside_and_says_so(rig):
    toml = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    hall = rig.start(rig.spec(modules=2, builders=2, storage=3, extra_toml=toml))
    hall.cli("export", run := archives.record(hall, 4), folder := rig.folder / "out").ok()
    (geometry,) = folder.glob("*.geom")
    geometry.write_text(edited := geometry.read_text() + "; refined\n")
    assert "changed/" in hall.cli("export", run, folder, as_json=False).ok().out
    assert (folder / "changed" / geometry.name).read_text() == edited
    hall.cli("verify", folder).ok()


def test_an_export_does_not_take_its_own_tables_for_edited(rig):
    (hall, run), folder = with_run(rig), rig.folder / "out"
    hall.cli("export", run, folder).ok()
    hall.cli("run", "edit", run, "--sample", "salt").ok()
    hall.cli("export", run, folder).ok()
    assert not (folder / "changed").exists()
    (ledger,) = folder.glob("*DA02*")
    ledger.write_bytes(edited := ledger.read_bytes() + b"mine")
    hall.cli("export", run, folder).ok()
    assert (folder / "changed" / ledger.name).read_bytes() == edited
