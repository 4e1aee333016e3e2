"""The archive may have the only copy of a run. Nothing destroys or misreports it."""

import json
import os
import pty
import shutil
import subprocess
from dataclasses import replace

import archives
import expect
import h5py
import pytest
from archives import FRAMES, await_archived, damage_last_train, fetched, frames_in, free, record

from trainline_check.rig import faults
from trainline_check.rig.archive import listed, unmounted
from trainline_check.rig.waiting import wait_for


def with_freed_run(rig):
    hall, archive = archives.start(rig)
    frames = fetched(hall, record(hall), rig.folder / "before")
    free(hall, 1)
    return hall, archive / "r0001", frames


def chunks_by_train(path):
    with h5py.File(path) as file:
        (source,) = file["INSTRUMENT/HLS_DET_AGIPD1M-1/DET"].values()
        data, trains = source["image/data"].id, {}
        for number in range(data.get_num_chunks()):
            place = data.get_chunk_info(number).chunk_offset
            train = source["image/trainId"][place[0]].item()
            trains.setdefault(train, []).append(data.read_direct_chunk(place))
    return sorted(trains.items())


def copy_nodes(hall, source, target, roles=("control", "storage")):
    """Of a hall that is down. Its storage nodes' folders are mount points, and stay."""
    for node in (node for role in roles for node in hall.spec.nodes(role)):
        shutil.rmtree(target / node, ignore_errors=True)
        subprocess.run(["cp", "-aT", "--sparse=always", source / node, target / node], check=True)


@pytest.mark.parametrize("command", ["fetch", "export"])
def test_what_release_0_3_1_left_half_replaced_is_put_back(rig, command):
    hall, folder, frames = with_freed_run(rig)
    (folder / ".drafts/leaving").mkdir(parents=True)
    # It was cut short before it listed one range's new files, and after it listed another's.
    for sequence, place in enumerate([".drafts/leaving", ".drafts"]):
        for path in folder.glob(f"*AGIPD*-S0000{sequence}.h5"):
            path.rename(folder / place / path.name)
    hall.cli(command, 1, folder).ok()
    hall.cli("verify", folder).ok()
    assert frames_in(folder) == frames


def test_a_damaged_only_copy_stays_in_its_place_and_costs_no_other_file(rig):
    hall, folder, frames = with_freed_run(rig)
    damage_last_train(damaged := min(folder.glob(FRAMES)))
    before = {path: path.read_bytes() for path in folder.glob(FRAMES)}
    for command in ("fetch", "export"):
        reply = hall.cli(command, 1, folder)
        assert (reply.code, f"{damaged.name} is damaged" in reply.text) == (1, True), reply.text
        assert before == {path: path.read_bytes() for path in folder.glob(FRAMES)}
    assert json.loads(hall.cli("verify", 1).out)["unreadable_trains"] == 1
    rest = rig.folder / "rest"
    for _ in range(2):
        assert hall.cli("fetch", 1, rest).code == 1
        assert frames_in(rest) | {damaged.name: frames[damaged.name]} == frames
        assert chunks_by_train(rest / damaged.name) == chunks_by_train(damaged)[:-1]


@pytest.mark.parametrize("when", ["before it is archived", "before it is freed"])
def test_links_to_the_halls_files_are_replaced_by_copies(rig, when):
    hall, archive = archives.start(rig, init=when == "before it is freed")
    frames = fetched(hall, record(hall), rig.folder / "before")
    (folder := archive / "r0001").mkdir(exist_ok=True)
    if when == "before it is freed":
        await_archived(hall, 1)
    for path in hall.stored_files(1):
        if path.name in frames:
            (folder / path.name).unlink(missing_ok=True)
            (folder / path.name).symlink_to(path)
    hall.cli("archive", "init").ok()
    free(hall, 1)
    assert fetched(hall, 1, rig.folder / "after") == frames


def test_the_archive_and_a_runs_folder_may_be_links_but_not_into_a_nodes_store(rig):
    for name in ("real", "elsewhere"):
        (rig.folder / name).mkdir()
    (rig.folder / "archive").symlink_to(rig.folder / "real")
    hall, archive = archives.start(rig, init=False)
    record(hall)
    frames = fetched(hall, record(hall), rig.folder / "before")
    (archive / "r0001").symlink_to(store := hall.stored_files(1)[0].parent)
    (archive / "r0002").symlink_to(rig.folder / "elsewhere")
    hall.cli("archive", "init").ok()
    free(hall, 2)
    assert listed(hall, 1)["archived_trains"] == 0
    assert not (store / "manifest.jsonl").exists()
    expect.warning(hall, "run 1", "a storage node's own store", timeout_s=60)
    hall.cli("run", "edit", 2, "--sample", "insulin").ok()
    assert fetched(hall, 2, archive / "r0002") == frames
    hall.cli("export", 2, archive / "r0002").ok()
    assert hall.cli("run", "delete", 2, "--yes").one()["archived"]


def test_a_restored_hall_leaves_a_fuller_folder_alone(rig):
    hall, archive = archives.start(rig)
    data, folder = hall.folder / "data", archive / "r0001"
    (backup := rig.folder / "backup").mkdir()
    hall.cli("run", "start").ok()
    wait_for("some trains", lambda: listed(hall, 1)["complete"])
    with faults.paused(hall, *hall.spec.nodes("control"), *hall.spec.nodes("storage")):
        copy_nodes(hall, data, backup)
    known = listed(hall, 1)["complete"]
    wait_for("more trains", lambda: listed(hall, 1)["complete"] > known + 20)
    hall.cli("run", "stop").ok()
    await_archived(hall, 1)
    before = {path: path.read_bytes() for path in folder.glob("*.h5")}
    trains = hall.cli("verify", folder).one()["trains"]

    hall.kill_everything()
    copy_nodes(hall, backup, data)
    hall.start()
    hall.cli("run", "stop")
    said = "saved trains that the hall does not know of"
    wait_for("an end", lambda: said in str(expect.warnings(hall)) or listed(hall, 1)["archived"])
    assert not (folder / "changed").exists()
    hall.cli("fetch", 1, folder)
    assert before == {path: path.read_bytes() for path in before}
    assert json.loads(hall.cli("verify", folder).out)["trains"] >= trains


def test_an_export_into_the_archive_reads_every_file_and_mends_it(rig):
    hall, archive = archives.start(rig)
    await_archived(hall, record(hall))
    damage_last_train(min((folder := archive / "r0001").glob(FRAMES)))
    hall.cli("export", 1, folder).ok()
    hall.cli("verify", folder).ok()

    hall.kill_everything()
    archive.rename(moved := rig.folder / "moved")
    archives.move_archive(rig, hall, moved)
    hall.start()
    wait_for("the new path", lambda: listed(hall, 1)["archive_dir"] == str(moved / "r0001"))


def test_nothing_is_written_to_the_archives_bare_mount_point(rig):
    hall, archive = archives.start(rig)
    with unmounted(archive):
        expect.warning(hall, "nothing is being archived", "has no archive.json", timeout_s=60)
        record(hall)
        reply = hall.cli("export", 1, archive / "r0001")
        assert (reply.code, "has no archive.json" in reply.err) == (1, True), reply.text
        assert hall.cli("fetch", 1, archive / "r0001").code == 2
        assert not list(archive.iterdir())
    await_archived(hall, 1)


def test_a_deleted_run_is_called_archived_only_if_some_export_is_whole_and_sound(rig):
    hall = rig.start(archives.spec_of(rig), dark=False)

    def choose(run, folder):
        shutil.rmtree(folder)
        hall.cli("fetch", run, folder, "--modules", 0).ok()

    def damage(_run, folder):
        damage_last_train(min(folder.glob(FRAMES)))

    for spoil, exports in [(choose, 1), (damage, 1), (lambda _, it: shutil.rmtree(it), 2)]:
        run = record(hall, 4)
        for number in range(exports):
            hall.cli("export", run, newest := rig.folder / f"{run}-{number}").ok()
        spoil(run, newest)
        assert hall.cli("run", "delete", run, "--yes").one()["archived"] == (exports == 2)


def test_a_run_is_not_deleted_if_its_export_goes_while_the_question_waits(rig):
    hall = rig.start(archives.spec_of(rig), dark=False)
    hall.cli("export", record(hall), folder := rig.folder / "out").ok()
    keys, terminal = pty.openpty()
    for descriptor in (keys, terminal):
        rig.stack.callback(os.close, descriptor)
    argv = hall.cli.argv("run", "delete", 1)
    asking = rig.stack.enter_context(subprocess.Popen(argv, stdin=terminal, stderr=subprocess.PIPE))
    rig.stack.callback(asking.kill)
    question = b""
    while not question.endswith(b"[y/N] ") and (more := asking.stderr.read1()):
        question += more
    assert b"It is archived" in question
    shutil.rmtree(folder)
    os.write(keys, b"y\n")
    assert asking.wait(60) == 1
    fetched(hall, 1, folder)


def test_freed_runs_stay_in_the_former_archive_whichever_nodes_restart_first(rig):
    hall, folder, frames = with_freed_run(rig)
    archives.move_archive(rig, hall, rig.folder / "new")
    for role in ("control", "storage"):
        faults.kill(hall, *hall.spec.nodes(role))
        hall.revive(*hall.spec.nodes(role))
        if role == "control":
            between = record(hall, 4)
            wait_for("the archive to be seen", lambda run=between: listed(hall, run)["archive_dir"])
    hall.cli("archive", "init").ok()
    assert listed(hall, 1)["archive_dir"] == str(folder)
    assert fetched(hall, 1, rig.folder / "after") == frames


def test_an_export_into_the_former_archive_ends(rig):
    hall, folder, _ = with_freed_run(rig)
    hall.kill_everything()
    archives.move_archive(rig, hall, rig.folder / "new")
    hall.start()
    hall.cli("archive", "init").ok()
    hall.cli("export", 1, folder, timeout_s=60).ok()
    with unmounted(folder.parent):
        assert hall.cli("export", 1, folder, timeout_s=60).code == 1
    assert listed(hall, 1)["archived"]


def test_a_catalog_from_before_the_freeing_finds_the_trains_in_the_archive(rig):
    hall, _ = archives.start(rig)
    frames = fetched(hall, record(hall), rig.folder / "before")
    await_archived(hall, 1)
    hall.cli("export", 1, newer := rig.folder / "newer").ok()
    shutil.rmtree(newer)
    data = hall.folder / "data"
    (backup := rig.folder / "backup").mkdir()
    hall.kill_everything()
    copy_nodes(hall, data, backup, ["control"])
    catalogs = {path: path.read_bytes() for path in data.glob("storage-*/catalog-*")}
    hall.start()
    free(hall, 1)
    hall.kill_everything()
    copy_nodes(hall, backup, data, ["control"])
    for path, content in catalogs.items():
        path.write_bytes(content)
    # With no archive in its configuration, the hall cannot free the run again.
    replace(hall.spec, extra_toml="").write(hall.cli.config, rig.base_port)
    hall.start()
    assert listed(hall, 1)["freed_trains"] == 0
    assert fetched(hall, 1, rig.folder / "after") == frames


def test_runs_are_still_archived_after_the_catalog_was_restored_to_a_shorter_log(rig):
    hall, _ = archives.start(rig)
    (first := hall.record_when_ready("--trains", 150)).wait()
    await_archived(hall, first.run)
    faults.kill(hall, *(controls := hall.spec.nodes("control")))
    for node in controls:
        hall.wipe(node)
    hall.revive(*controls)
    await_archived(hall, record(hall))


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
