"""`trainline salvage` gives back what storage folders have, with no hall."""

import hashlib
import json
import shutil

import archives
import h5py
import numpy as np
import pytest
from archives import damage_last_train
from stored_halls import ARCHIVES, RUN, SHAPE, TRAINS, spec_in
from upgrades.test_stored_halls import RELEASES

from trainline_check.history import RunHistory
from trainline_check.judge.pixels import judge_pixels
from trainline_check.judge.run_file import read_index
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def unpack(rig, version="0.4.0"):
    folder = rig.folder / version
    shutil.unpack_archive(ARCHIVES / f"{version}.tar.xz", folder)
    return rig.configure(spec_in(folder), folder=version), folder / "data"


def salvage(hall, *folders, code=0):
    reply = hall.cli("salvage", *folders, "--to", hall.folder / "out")
    assert reply.code == code, reply.err
    return {line["run"]: line for line in map(json.loads, reply.out.splitlines())}


def fingerprint(folder):
    return {
        path: (path.stat().st_mtime_ns, path.is_file() and hashlib.sha1(path.read_bytes()).digest())
        for path in folder.rglob("*")
    }


def right_fragments(hall, run=RUN, shape=SHAPE):
    """How many the salvaged run has. Each has the pixels that were read out."""
    folder = hall.folder / f"out/r{run:04}"
    hall.cli("verify", folder).ok()
    files = [index for path in sorted(folder.glob("*.h5")) for index in read_index(path)]
    history = RunHistory(shape, {"run": run, "processing": "offset"})
    pixels, wrong = judge_pixels(history, files, hall.truth, folder / "calibration/offset.h5")
    assert not wrong
    return 2 * pixels / shape.fragment_bytes


def datasets(folder, pattern="**/*.h5"):
    found = {}
    for path in folder.glob(pattern):
        with h5py.File(path) as file:
            file.visit((names := []).append)
            found[path.name] = dict(file.attrs)
            for name in names:
                if isinstance(file[name], h5py.Dataset):
                    found[path.name, name] = file[name][()]
    assert found
    return found


def reasons(folder):
    (column,) = (it for key, it in datasets(folder).items() if key[1].endswith("/reason"))
    return [text.decode() for text in column]


def forget_catalog(data):
    for path in data.glob("*/catalog-*"):
        path.unlink()


@pytest.mark.parametrize("version", RELEASES)
def test_two_of_three_nodes_of_any_release_give_every_train_and_stay_as_they_are(rig, version):
    hall, data = unpack(rig, version)
    before = fingerprint(data)
    report = salvage(hall, data / "storage-1", data / "storage-2")[RUN]
    assert (report["complete"], report["unconfirmed_trains"]) == (TRAINS, 0)
    assert report["rebuilt_trains"] == TRAINS
    assert right_fragments(hall) == TRAINS * SHAPE.modules
    assert fingerprint(data) == before


def test_the_files_are_those_of_a_fetch(rig):
    hall = rig.start()
    run = hall.record("--trains", 20, "--sample", "salt")
    run.wait()
    fetched = run.fetch(rig.folder / "fetched")
    hall.cli("down").ok()
    salvage(hall, data := hall.folder / "data")
    np.testing.assert_equal(datasets(hall.folder / "out/r0002"), datasets(fetched))

    forget_catalog(data)
    shutil.rmtree(hall.folder / "out")
    assert "No copy of the catalog" in salvage(hall, data)[run.run]["notes"][0]
    assert right_fragments(hall, shape=hall.spec.shape) == 20 * hall.spec.shape.modules


def test_sealed_files_tell_gain_stages_and_trigger_times_without_a_catalog(rig):
    hall, data = unpack(rig, "0.2.0-jungfrau")
    salvage(hall, data)
    (hall.folder / "out").rename(known := hall.folder / "known")
    forget_catalog(data)
    salvage(hall, data)
    frames = "*/*-R????-[!D]*.h5"
    np.testing.assert_equal(datasets(hall.folder / "out", frames), datasets(known, frames))


@pytest.mark.parametrize("module", [0, 1])
def test_lost_constants_of_one_module_cost_no_frame_without_a_catalog(rig, module):
    hall, data = unpack(rig)
    salvage(hall, data)
    (hall.folder / "out").rename(known := hall.folder / "known")
    forget_catalog(data)
    copies = list(data.glob(f"*/runs/r0001/constants*{module:02}*"))
    assert copies
    for path in copies:
        path.write_bytes(bytes(path.stat().st_size))
    (problem,) = salvage(hall, data, code=1)[RUN]["problems"]
    assert f"constants for module {module}" in problem
    wanted, found = (datasets(it, "r0002/*AGIPD*.h5") for it in (known, hall.folder / "out"))
    for key in wanted:
        if isinstance(key, str):
            assert found[key]["constants_crc32c"] == wanted[key]["constants_crc32c"]
        elif key[1].endswith("image/data"):
            np.testing.assert_equal(found[key], wanted[key])


def test_trains_that_no_verdict_confirms_are_rebuilt_from_open_files(rig):
    hall = rig.start(rig.spec(trains_per_file=256))
    run = hall.record()
    wait_for("saved trains", lambda: len(run.history.heard()) >= 3)
    faults.kill(hall, *hall.spec.nodes("control"))
    data = hall.folder / "data"

    def stored():
        return sum(path.stat().st_size for path in data.glob("*/runs/r0002/*.log"))

    confirmed = stored()
    wait_for("more trains on the disks", lambda: stored() > 2 * confirmed)
    faults.kill(hall, *hall.spec.nodes("frontend", "builder", "storage"))
    report = salvage(hall, *(data / f"storage-{node}" for node in (1, 2, 3)))[run.run]
    rows = reasons(hall.folder / "out/r0002")
    assert report["unconfirmed_trains"] == sum("no verdict" in row for row in rows)
    assert report["complete"] > rows.count("")
    assert report["complete"] > len(run.history.heard())
    assert report["rebuilt_trains"] >= report["complete"]
    assert right_fragments(hall, shape=hall.spec.shape) >= 4 * report["complete"]


def test_a_train_beyond_repair_costs_only_its_damaged_module(rig):
    hall, data = unpack(rig)
    damage_last_train(next(data.glob("*/runs/r0002/*AGIPD01-S00001.h5")))
    for path in data.glob("*/runs/r0002/parity-S00001.sealed"):
        path.unlink()
    report = salvage(hall, data, code=1)[RUN]
    assert (report["complete"], report["partial"], report["damaged_trains"]) == (TRAINS - 1, 1, 1)
    assert right_fragments(hall) == TRAINS * SHAPE.modules - 1
    assert "less of it than was saved" in reasons(hall.folder / "out/r0002")[15]


def test_the_folder_of_a_poorer_salvage_is_not_passed_off_as_whole(rig):
    hall, data = unpack(rig)
    assert salvage(hall, data / "storage-0", code=1)[1]["partial"]
    assert "another folder" in salvage(hall, data, code=1)[RUN]["problems"][0]
    shutil.rmtree(hall.folder / "out")
    assert salvage(hall, data) == salvage(hall, data)
    assert reasons(hall.folder / "out/r0002") == [""] * TRAINS


def test_runs_of_two_halls_with_one_number_are_kept_apart(rig):
    (hall, data), (_, other) = unpack(rig), unpack(rig, "0.3.1")
    salvage(hall, data, other)
    folders = list((hall.folder / "out").glob("r0002*"))
    assert [hall.cli("verify", folder).one()["trains"] for folder in folders] == [TRAINS] * 2


def test_it_refuses_to_write_among_stored_runs_and_says_when_there_are_none(rig):
    hall, data = unpack(rig)
    before = fingerprint(data)
    for target in ("storage-0/runs", "storage-0/out", "storage-1/runs/r0002/"):
        assert hall.cli("salvage", data, "--to", data / target).code == 2
    assert (
        salvage(hall, data / "nowhere", code=2) == salvage(hall, data / "control-0", code=1) == {}
    )
    assert fingerprint(data) == before


def test_a_saved_run_of_which_no_file_is_left_is_missed(rig):
    hall, data = unpack(rig)
    for folder in list(data.glob("*/runs/r0002")):
        shutil.rmtree(folder)
    assert f"{TRAINS} of its trains were saved" in salvage(hall, data, code=1)[RUN]["problems"][0]


def test_a_label_that_is_no_runs_costs_no_train(rig):
    hall, data = unpack(rig)
    shutil.copy(data / "storage-0/identity.json", data / "storage-0/runs/r0002")
    assert salvage(hall, data, code=1)[RUN]["complete"] == TRAINS
    assert right_fragments(hall) == TRAINS * SHAPE.modules


def test_neither_it_nor_a_fetch_overwrites_the_files_of_another_node(rig):
    hall, data = unpack(rig)
    before, runs = fingerprint(data), data / "storage-0/runs"
    reply = hall.cli("salvage", data / "storage-1", data / "storage-2", "--to", runs)
    assert reply.code == 1 and "own store" in reply.err
    assert fingerprint(data) == before
    hall.start()
    assert hall.cli("fetch", RUN, f"{runs}/r0002/").code == 2
    assert not list(runs.glob("*/manifest.jsonl"))


def test_two_halls_without_labels_are_not_taken_for_one(rig):
    (hall, data), (_, other) = unpack(rig), unpack(rig, "0.1.0")
    forget_catalog(data)
    for label in data.rglob("identity.json"):
        label.unlink()
    assert "several halls" in salvage(hall, data, other, code=1)[RUN]["problems"][0]


@pytest.mark.parametrize("edited", [False, True])
def test_a_poorer_salvage_leaves_a_fetched_run_as_it_is(rig, edited):
    hall = rig.start()
    run = hall.record("--trains", 20)
    run.wait()
    if edited:
        hall.cli("run", "edit", run.run, "--sample", "salt").ok()
    folder = run.fetch(hall.folder / "out/r0002")
    hall.cli("down").ok()
    before = datasets(folder)
    forget_catalog(data := hall.folder / "data")
    hall.cli("salvage", data, "--to", hall.folder / "out")
    np.testing.assert_equal(datasets(folder), before)


def test_it_refuses_to_write_into_an_archive(rig):
    hall, archive = archives.start(rig)
    archives.await_archived(hall, archives.record(hall))
    hall.cli("down").ok()
    before = fingerprint(archive)
    reply = hall.cli("salvage", hall.folder / "data", "--to", archive)
    assert reply.code == 2 and "is an archive" in reply.err
    assert fingerprint(archive) == before


def test_saved_modules_are_missed_without_their_ledger_too(rig):
    hall, data = unpack(rig)
    for path in list(data.glob("*/runs/r0002/ledger*")):
        path.unlink()
    assert salvage(hall, data)[RUN]["complete"] == TRAINS
    shutil.rmtree(hall.folder / "out")
    for path in [*data.glob("*/runs/r0002/parity*"), *data.glob("*/runs/r0002/*AGIPD01*")]:
        path.unlink()
    assert f"{TRAINS} of its trains" in salvage(hall, data, code=1)[RUN]["problems"][0]


def test_nodes_folders_are_found_at_any_depth_and_past_a_circle_of_links(rig):
    hall, data = unpack(rig)
    (deep := rig.folder / "old-disk/var/lib/trainline/hall").mkdir(parents=True)
    (deep / "up").symlink_to(deep.parent)
    for node in ("storage-1", "storage-2"):
        (data / node).rename(deep / node)
    assert salvage(hall, data, rig.folder / "old-disk")[RUN]["complete"] == TRAINS


def test_only_links_that_may_be_a_halls_are_followed(rig):
    hall, data = unpack(rig)
    _, other = unpack(rig, "0.2.0-jungfrau")
    (data / "latest").symlink_to(rig.folder / "nowhere")
    (data / "home").symlink_to(other.parent)
    (disk := rig.folder / "disk").mkdir()
    for node in ("storage-1", "storage-2"):
        (data / node).rename(disk / node)
    (data / "disk").symlink_to(disk)
    assert salvage(hall, data)[RUN]["complete"] == TRAINS
    assert not list((hall.folder / "out").glob("r????-*"))
    (data / "storage-1").symlink_to(rig.folder / "unmounted")
    salvage(hall, data, code=1)


def test_a_salvage_with_a_catalog_renews_what_one_without_has_written(rig):
    hall = rig.start()
    run = hall.record("--trains", 20, "--sample", "salt")
    run.wait()
    fetched = run.fetch(rig.folder / "fetched")
    hall.cli("down").ok()
    shutil.copytree(data := hall.folder / "data", bare := rig.folder / "bare")
    forget_catalog(bare)
    salvage(hall, bare)
    salvage(hall, data)
    np.testing.assert_equal(datasets(hall.folder / "out/r0002"), datasets(fetched))


def test_a_salvage_that_lacks_modules_is_no_proof_for_a_deletion(rig):
    hall = rig.start(dark=False)
    run = archives.record(hall)
    hall.cli("export", run, folder := hall.folder / "out/r0001").ok()
    hall.cli("down").ok()
    shutil.rmtree(folder)
    shutil.copytree(hall.folder / "data", backup := rig.folder / "backup")
    for path in [*backup.glob("*/runs/r0001/parity*"), *backup.glob("*/runs/r0001/*AGIPD01*")]:
        path.unlink()
    assert salvage(hall, backup, code=1)[run]["partial"] == 8
    hall.start()
    assert hall.cli("run", "delete", run, "--yes").one()["archived"] is False


def test_a_backup_is_searched_although_it_is_named_like_a_run(rig):
    hall, data = unpack(rig)
    expected = salvage(hall, data)
    shutil.rmtree(hall.folder / "out")
    assert salvage(hall, data.rename(data.with_name("r2024"))) == expected


@pytest.mark.parametrize("inside", ["new", "r0002", "new/deeper"])
def test_nothing_is_salvaged_to_a_folder_inside_an_archive(rig, inside):
    hall, data = unpack(rig)
    (archive := rig.folder / "archive").mkdir()
    label = {"trainline_archive": 1, "hall": "1", "archive": "1"}
    (archive / "archive.json").write_text(json.dumps(label))
    reply = hall.cli("salvage", data, "--to", archive / inside)
    assert reply.code == 2 and "is an archive" in reply.err, reply
    assert [path.name for path in archive.iterdir()] == ["archive.json"]
