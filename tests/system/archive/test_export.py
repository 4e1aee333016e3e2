"""The storage nodes write runs to a shared folder, and free what the archive is proved to have."""

import json
import os
import re
import shutil
import subprocess

import expect
import pytest
import science
from device_halls import trainline
from extra_data import RunDirectory
from halls import need_privileges

from trainline_check.judge.run import judge_run
from trainline_check.rig import faults
from trainline_check.rig.archive import archive_toml, hung, listed, unmounted
from trainline_check.rig.disks import VolatileDisk, small_disk
from trainline_check.rig.waiting import paths_in, wait_for

MB = 1_000_000
MOTOR = '[[devices]]\nname = "MOTOR"\nclass = "motor"\n'


def is_right(hall, run, folder):
    judgement = judge_run(run.history, hall.truth, folder)
    assert not judgement.violations, str(judgement)
    assert 2 * judgement.pixels_checked == len(run.history.ledger) * hall.spec.shape.train_bytes
    verify = [hall.cli.program, "verify", folder, "--config", "/no/hall.toml"]
    subprocess.run(verify, check=True)


def files_of(folder):
    found = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): path for path in found}


def with_archive(rig, disk_bytes=100 * MB, dark=False, init=True):
    """By default its disks hold 18 s of beam. A node's death keeps 7 s of it from being sealed."""
    need_privileges()
    archive = rig.folder / "archive"
    archive.mkdir(exist_ok=True)
    spec = rig.spec(noise=True, rate_hz=40, extra_toml=archive_toml(archive))
    for node in spec.nodes("storage"):
        rig.stack.enter_context(small_disk(rig.folder / "hall/data" / node, disk_bytes))
    hall = rig.start(spec, dark=dark)
    if init:
        assert hall.cli("archive", "init").one()["new"]
    return hall, archive


def resize_disks(hall, size):
    for node in hall.spec.nodes("storage"):
        subprocess.run(["mount", "-o", f"remount,size={size}", hall.folders[node]], check=True)


def await_archived(hall, run):
    wait_for("the run to be archived", lambda: listed(hall, run.run)["archived"])


def await_freed(hall, run, trains):
    wait_for("trains to be freed", lambda: listed(hall, run.run)["freed_trains"] >= trains)


def test_an_export_is_what_a_fetch_gives_also_with_a_storage_node_dead(rig):
    hall = rig.start(rig.spec(extra_toml=MOTOR, hall_keys={"device_servers": 1}))
    run = hall.record("--sample", "lysozyme", seconds=4)
    run.wait()
    assert not listed(hall, run.run)["archived"]
    fetched = files_of(run.fetch(rig.folder / "fetched"))
    faults.kill(hall, "storage-1")
    folder = rig.folder / "shared folder" / "r2"
    assert hall.cli("export", run.run, folder).one()["trains"] == 40

    is_right(hall, run, folder)
    exported = files_of(folder)
    assert len(RunDirectory(folder).train_ids) == 40
    assert exported.keys() == fetched.keys()
    for name in exported:
        if "AGIPD" in name or "calibration" in name:
            assert exported[name].read_bytes() == fetched[name].read_bytes(), name
    assert listed(hall, run.run) == listed(hall, run.run) | {"archived": True, "freed_trains": 0}
    said = hall.cli("run", "delete", run.run, "--yes", as_json=False).ok().out
    assert f"archived in {folder}" in said
    assert hall.cli("run", "delete", 1, "--yes").one()["archived"] is False


def test_an_export_again_keeps_sound_files_and_replaces_the_others(rig):
    hall = rig.start()
    run = hall.record(seconds=4)
    folder = rig.folder / "out"
    hall.cli("export", run.run, folder).ok()  # It follows a run that is recording.
    run.wait()
    damaged, removed, *sound = sorted(folder.glob("*AGIPD*.h5"))
    with damaged.open("r+b") as file:
        file.seek(9000)
        file.write(b"rot")
    removed.unlink()
    (folder / "calibration/pixels.h5").unlink()
    before = [path.stat() for path in sound]

    hall.cli("export", run.run, folder).ok()
    is_right(hall, run, folder)
    assert [(it.st_ino, it.st_mtime_ns) for it in before] == [
        (path.stat().st_ino, path.stat().st_mtime_ns) for path in sound
    ]
    assert (folder / "changed" / damaged.name).exists()


def test_an_export_that_cannot_work_says_why_and_is_withdrawn(rig):
    need_privileges()
    rig.stack.enter_context(small_disk(full := rig.folder / "full", MB))
    hall = rig.start(dark=False)
    first = hall.record(seconds=0.5)
    first.wait()
    (second := hall.record(seconds=2)).wait()
    taken = first.fetch(rig.folder / "taken")
    before = files_of(taken)
    for folder, cause in [
        (taken, "holds another run"),
        (taken / "manifest.jsonl" / "below", "cannot make the folder"),
        (full / "run", "No space left"),
    ]:
        reply = hall.cli("export", second.run, folder)
        assert (reply.code, cause in reply.err) == (1, True), reply.text
        assert listed(hall, second.run)["archive_dir"] is None
    assert files_of(taken) == before
    assert "there is no run 9" in hall.cli("export", 9, taken).err
    assert hall.cli("archive", "init").code == 2


def test_a_run_outlasts_the_disks_and_its_freed_trains_are_found_in_the_archive(rig):
    hall, archive = with_archive(rig, dark=True)
    run = hall.record(seconds=24)
    await_freed(hall, run, 100)
    faults.kill(hall, "storage-2")
    await_freed(hall, run, 300)
    hall.revive("storage-2")
    run.wait()
    expect.complete(run)
    assert len(run.history.ledger) == 960
    await_archived(hall, run)
    folder = archive / f"r{run.run:04}"
    is_right(hall, run, folder)
    await_freed(hall, run, 960)
    wait_for("the files to go", lambda: not hall.stored_files(run.run))
    assert listed(hall, 1) == listed(hall, 1) | {"archived": True, "freed_trains": 0}

    expect.reads_back(hall, run)
    assert hall.cli("verify", run.run).one()["freed_trains"] == 960
    hall.cli("export", run.run, rig.folder / "copy").ok()
    is_right(hall, run, rig.folder / "copy")
    shutil.rmtree(rig.folder / "copy")  # It would stand in for the archive.
    with unmounted(archive):
        assert len(run.read_ledger()) == 960
        for command in (["fetch", run.run, rig.folder / "none"], ["verify", run.run]):
            reply = hall.cli(*command)
            assert (reply.code, f"in the archive at {folder}" in reply.text) == (1, True)
        expect.flawless(hall, hall.record(seconds=1))


def test_with_the_archive_gone_the_run_ends_cleanly_and_nothing_unarchived_is_freed(rig):
    hall, archive = with_archive(rig, disk_bytes=40 * MB)
    run = hall.record()
    await_freed(hall, run, 16)
    with unmounted(archive):
        expect.warning(hall, "nothing is being archived", "has no archive.json")
        assert run.wait()["end_cause"] == "storage_full"
        expect.complete(run)
        assert not list(archive.glob("**/*.h5"))
        now = listed(hall, run.run)
        assert now["freed_trains"] <= now["archived_trains"] < len(run.history.ledger)
        reply = hall.cli("fetch", run.run, rig.folder / "rest", as_json=False)
        gaps = re.findall(r"has freed trains (\d+) to (\d+)", reply.err)
        freed = {train for low, high in gaps for train in range(int(low), int(high) + 1)}
        assert (reply.err.count("not recovered"), len(freed)) == (len(gaps), now["freed_trains"])
        rest = RunDirectory(rig.folder / "rest").select("*/DET/*", "image.data", require_all=True)
        assert (
            set(rest.train_ids)
            == set(range(run.first, run.first + len(run.history.ledger))) - freed
        )
    await_archived(hall, run)
    is_right(hall, run, archive / f"r{run.run:04}")


def test_only_a_labelled_archive_of_this_hall_is_written_to(rig):
    hall, archive = with_archive(rig, init=False)
    run = hall.record(seconds=1)
    run.wait()
    expect.warning(hall, "has no archive.json", "archive init")
    label = {"trainline_archive": 1, "hall": "1234", "archive": "5678"}
    (archive / "archive.json").write_text(json.dumps(label))
    expect.warning(hall, "the archive of another hall")
    assert hall.cli("archive", "init").code == 1
    assert [path.name for path in archive.iterdir()] == ["archive.json"]
    expect.flawless(hall, run)
    assert listed(hall, run.run)["freed_trains"] == 0

    resize_disks(hall, "2000M")  # The hall must keep its copy, to write a file again below.
    wait_for("the room", lambda: hall.cli("status").one()["recording_left_s"] > 120)
    (archive / "archive.json").unlink()
    hall.cli("archive", "init").ok()
    assert not hall.cli("archive", "init").one()["new"]
    await_archived(hall, run)
    next((archive / "r0001").glob("*AGIPD01*.h5")).unlink()
    hall.cli("export", run.run, archive / "r0001").ok()
    is_right(hall, run, archive / "r0001")


def test_files_that_have_left_the_archive_are_written_again_before_any_is_freed(rig):
    hall, archive = with_archive(rig, disk_bytes=2000 * MB)
    runs = []
    for _ in range(2):
        runs.append(hall.record(seconds=1))
        runs[-1].wait()
        await_archived(hall, runs[-1])
    assert [listed(hall, run.run)["freed_trains"] for run in runs] == [0, 0]
    shutil.rmtree(archive / "r0001")
    next((archive / "r0002").glob("*AGIPD01*.h5")).write_bytes(b"")

    resize_disks(hall, "60M")
    for run in runs:
        await_freed(hall, run, 40)
        await_archived(hall, run)
        is_right(hall, run, archive / f"r{run.run:04}")


def rot(path):
    """Changes pixels alone, and leaves the file's size and time as they were."""
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(before.st_size // 2)
        file.write(b"rotrotrot")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_file_that_has_rotted_in_the_archive_is_written_again_before_it_is_freed(rig):
    hall, archive = with_archive(rig, disk_bytes=2000 * MB)
    (run := hall.record(seconds=1)).wait()
    await_archived(hall, run)
    assert listed(hall, run.run)["freed_trains"] == 0
    folder = archive / "r0001"
    rot(damaged := min(folder.glob("*AGIPD01*.h5")))

    resize_disks(hall, "60M")
    await_freed(hall, run, 40)
    await_archived(hall, run)
    is_right(hall, run, folder)
    assert (folder / "changed" / damaged.name).exists()


def test_a_fetch_of_freed_trains_says_what_is_wrong_in_the_archive(rig):
    hall, archive = with_archive(rig)
    (run := hall.record(seconds=1)).wait()
    await_freed(hall, run, 40)
    await_archived(hall, run)
    damaged, removed, *_ = sorted((archive / "r0001").glob("*AGIPD01*.h5"))
    rot(damaged)
    removed.unlink()
    reply = hall.cli("fetch", run.run, rig.folder / "out")
    assert reply.code == 1
    assert f"{damaged.name} is damaged" in reply.err
    assert f"{removed.name} is missing" in reply.err
    assert "this machine" not in reply.err


def test_a_deleted_run_is_called_archived_only_if_its_files_are_found(rig):
    hall = rig.start(dark=False)
    for number in (1, 2, 3):
        hall.record(seconds=0.5).wait()
        hall.cli("export", number, rig.folder / f"r{number}").ok()
    shutil.rmtree(rig.folder / "r1")
    (removed := next((rig.folder / "r2").glob("*AGIPD01*.h5"))).unlink()
    (rig.folder / "r3").rename(rig.folder / "moved")
    for number, cause in [(1, "does not find it there"), (2, f"{removed.name} is missing")]:
        said = hall.cli("run", "delete", number, "--yes", as_json=False).ok().out
        assert (cause in said, "is archived" in said) == (True, False), said
    assert hall.cli("run", "delete", 3, "--yes").one()["archived"] is False


def test_an_export_into_the_archive_or_a_nodes_store_is_refused(rig):
    (archive := rig.folder / "archive").mkdir()
    (rig.folder / "link").symlink_to(archive)
    hall = rig.start(rig.spec(extra_toml=archive_toml(archive)), dark=False)
    hall.record(seconds=0.5).wait()
    for folder, cause in [
        (archive, "belongs to the archive"),
        (archive / "r0002", "belongs to the archive"),
        (rig.folder / "link/r0002", "belongs to the archive"),
        (hall.folders["storage-1"] / "runs/r0002", "belongs to storage-1"),
    ]:
        reply = hall.cli("export", 1, folder)
        assert (reply.code, cause in reply.err) == (2, True), reply.text
    assert not list(archive.iterdir())
    hall.cli("export", 1, rig.folder / "archive2").ok()


def test_a_fetch_into_the_archive_may_only_renew_an_archived_run(rig):
    hall, archive = with_archive(rig)
    (run := hall.record(seconds=0.5)).wait()
    await_archived(hall, run)
    (elsewhere := rig.folder / "mounted elsewhere").mkdir()
    shutil.copy(archive / "archive.json", elsewhere)
    for folder in [
        archive,
        archive / "r0002",
        elsewhere,
        f"{elsewhere}/r0002/",
        elsewhere / "r0001",
    ]:
        reply = hall.cli("fetch", 1, folder)
        assert (reply.code, "belongs to" in reply.err) == (2, True), reply.text
    assert sorted(path.name for path in archive.iterdir()) == ["archive.json", "r0001"]
    assert [path.name for path in elsewhere.iterdir()] == ["archive.json"]

    hall.cli("run", "edit", 1, "--sample", "insulin").ok()
    hall.cli("fetch", 1, archive / "r0001").ok()
    is_right(hall, run, archive / "r0001")


def test_python_exports_a_run(rig, monkeypatch):
    hall = rig.start(dark=False)
    (run := hall.record(seconds=0.5)).wait()
    ours = trainline.connect(hall.cli.config).run(run.run)
    monkeypatch.chdir(rig.folder)
    assert ours.export("shared/r1/") == rig.folder / "shared/r1"
    is_right(hall, run, rig.folder / "shared/r1")
    with pytest.raises(trainline.Failed, match="cannot make the folder"):
        ours.export("shared/r1/manifest.jsonl/below")


def test_an_archive_on_the_halls_own_disks_is_refused(rig):
    hall = rig.start(rig.spec(extra_toml=archive_toml(rig.folder / "link")), dark=False)
    (inside := hall.folders["storage-0"] / "archive").mkdir()
    (rig.folder / "link").symlink_to(inside)
    reply = hall.cli("archive", "init")
    assert (reply.code, "inside hall.data_dir" in reply.err) == (2, True), reply.text
    assert not list(inside.iterdir())

    config = hall.folder / "other.toml"
    text = (hall.folder / "hall.toml").read_text().replace("[hall]", '[hall]\ndisks = ["ssd"]')
    for folder, cause in [(inside, "hall.data_dir"), ("ssd", "one of hall.disks")]:
        config.write_text(text.replace(str(rig.folder / "link"), str(folder)))
        command = [hall.cli.program, "run", "list", "--config", config]
        said = subprocess.run(command, capture_output=True, text=True, check=False)
        assert (said.returncode, f"is inside {cause}" in said.stderr) == (2, True), said.stderr


def test_an_archive_that_hangs_holds_up_no_train(rig):
    need_privileges()
    disk = VolatileDisk(rig.folder / "archive", rig.folder / "archive.img", 1000 * MB)
    rig.stack.callback(disk.close)
    hall, archive = with_archive(rig, disk_bytes=200 * MB)
    run = hall.record(seconds=5)
    wait_for("an export", lambda: listed(hall, run.run)["archived_trains"])
    with hung(archive):
        expect.reads_back(hall, run)
        expect.complete(run)
        assert not listed(hall, run.run)["archived"]
        assert all(node["state"] == "up" for node in hall.cli.status().values())
    await_archived(hall, run)
    is_right(hall, run, archive / "r0001")


def test_an_export_that_hangs_does_not_hold_up_the_archive(rig):
    need_privileges()
    disk = VolatileDisk(shared := rig.folder / "shared", rig.folder / "shared.img", 1000 * MB)
    rig.stack.callback(disk.close)
    hall, archive = with_archive(rig, disk_bytes=2000 * MB)
    first = hall.record(seconds=5)
    export = science.begin(rig, hall, "export", first.run, shared / "run")
    wait_for("the export to begin", lambda: list(shared.glob("run/*AGIPD*.h5")))
    with hung(shared):
        first.wait()
        (second := hall.record(seconds=1)).wait()
        await_archived(hall, second)
        is_right(hall, second, archive / "r0002")
        assert export.poll() is None
    assert export.wait(60) == 0
    is_right(hall, first, shared / "run")


def test_ranges_are_freed_from_several_disks_and_stay_saved_if_data_dir_is_then_lost(rig):
    need_privileges()
    (archive := rig.folder / "archive").mkdir()
    keys = {"disks": ["a", "b"]}
    spec = rig.spec(noise=True, rate_hz=40, extra_toml=archive_toml(archive), hall_keys=keys)
    disks = [rig.folder / "hall" / name / node for name in "ab" for node in spec.nodes("storage")]
    for disk in disks:
        rig.stack.enter_context(small_disk(disk, 50 * MB))
    hall = rig.start(spec, dark=False)
    hall.cli("archive", "init").ok()
    run = hall.record()
    await_freed(hall, run, 100)
    assert all(list(disk.glob("runs/*/*")) for disk in disks)

    # The copies of the catalog that the disks renew every few seconds must know of this range.
    newest = max(hall.stored_files(run.run), key=lambda path: path.stem.rpartition("-S")[2])
    wait_for("its range to be freed", lambda: not newest.exists(), every_s=0.02)
    hall.kill_everything()
    shutil.rmtree(hall.folder / "data")
    shown = run.history.heard()
    hall.start()
    run.wait()
    # The last verdicts are found anew from the pieces, so only their `decided_at` may differ.
    outcomes = {row.train_id: row.outcome for row in run.history.ledger}
    assert {train: row.outcome for train, row in shown.items()}.items() <= outcomes.items()
    run.history.followings.clear()
    await_archived(hall, run)
    saved = len(run.history.with_outcome("complete"))
    await_freed(hall, run, saved)
    wait_for("the files to go", lambda: not hall.stored_files(run.run))
    # A train that was in flight at the kill may have left unlisted pieces, which stay.
    first_unsure = min({row.train_id for row in run.history.ledger} - shown.keys(), default=None)
    sure = len(run.history.ledger) if first_unsure is None else first_unsure - run.first

    def is_unlisted(parity):
        is_unsure = int(parity.stem.rpartition("-S")[2]) >= sure // spec.trains_per_file
        return is_unsure and hall.cli.status()[parity.parents[2].name]["unlisted"]

    parity_files = "?/*/runs/*/parity*"
    wait_for("the parity to go", lambda: all(map(is_unlisted, paths_in(hall.folder, parity_files))))
    expect.reads_back(hall, run)
    hall.cli("verify", archive / f"r{run.run:04}").ok()
