"""Disks that come back empty, old or rotten, or that fill, fail or stall."""

import shutil
import time
from contextlib import ExitStack
from glob import glob

import expect
import h5py
import pytest
from halls import need_privileges

from trainline_check.judge.run import judge_run
from trainline_check.judge.run_file import read_index
from trainline_check.rig import faults
from trainline_check.rig.disks import filled, small_disk
from trainline_check.rig.preloads import SickDisk
from trainline_check.rig.waiting import sleep_until, wait_for


def flip(path, position):
    with open(path, "r+b") as file:
        file.seek(position)
        byte = file.read(1)[0]
        file.seek(position)
        file.write(bytes([byte ^ 0x10]))


def flip_a_pixel(path):
    with h5py.File(path, "r") as file:
        chunk = file[read_index(path)[0].dataset].id.get_chunk_info(5)
    flip(path, chunk.byte_offset + chunk.size // 2)


def flip_a_train_id(path):
    with h5py.File(path, "r") as file:
        train = file["INDEX/trainId"][:2].tobytes()
    flip(path, path.read_bytes().rindex(train))


def rot(folder):
    """Changes a byte in every large file, parity and constants included."""
    for path in folder.rglob("*"):
        if path.is_file() and (size := path.stat().st_size) > 20_000:
            flip(path, size // 2)


@pytest.mark.parametrize("disk", ["empty", "old", "rotten"])
def test_a_node_repairs_its_disk_under_beam_and_then_another_can_be_lost(rig, disk):
    hall = rig.start()
    folder, copy = hall.folders["storage-1"], rig.folder / "old-disk"
    runs = [hall.record(seconds=5)]
    if disk == "old":
        runs[0].await_trigger(runs[0].first + 10, plus_s=0.03)
        with faults.paused(hall, "storage-1"):
            shutil.copytree(folder, copy)
    runs[0].wait()
    expect.repaired(hall, runs[0])

    faults.kill(hall, "storage-1")
    if disk == "rotten":
        rot(folder)
    else:
        hall.wipe("storage-1")
    if disk == "old":
        copy.rename(folder)
    runs.append(hall.record(seconds=8))
    hall.revive("storage-1")
    for run in runs:
        expect.survives(hall, run)
        expect.stored_pixels_right(hall, run)

    faults.kill(hall, "storage-2")
    hall.wipe("storage-2")
    for run in runs:
        expect.reads_back(hall, run)


def test_an_old_disk_does_not_bring_a_deleted_run_back(rig):
    hall = rig.start()
    folder, copy = hall.folders["storage-1"], rig.folder / "old-disk"
    deleted = hall.record(seconds=2)
    deleted.wait()
    faults.kill(hall, "storage-1")
    folder.rename(copy)
    hall.revive("storage-1")
    hall.cli("run", "delete", deleted.run, "--yes").ok()
    wait_for("its files to go", lambda: not hall.stored_files(deleted.run))

    faults.kill(hall, "storage-1")
    hall.wipe("storage-1")
    copy.rename(folder)
    assert hall.stored_files(deleted.run)
    hall.revive("storage-1")
    assert hall.cli("fetch", deleted.run, hall.folder / "out").code != 0
    wait_for("its files to go again", lambda: not hall.stored_files(deleted.run))


@pytest.mark.hall_only
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_disk_refills_at_200_mb_a_second_under_beam(rig, disk, record_property):
    hall = rig.start()
    folder, copy = hall.folders["storage-1"], rig.folder / "old-disk"
    with faults.paused(hall, "storage-1"):
        shutil.copytree(folder, copy)
    hall.await_up()
    stored = hall.record(seconds=30)
    stored.wait()

    def held():
        return sum(path.stat().st_size for path in hall.stored_files(stored.run))

    whole = held()
    faults.kill(hall, "storage-1")
    hall.wipe("storage-1")
    if disk == "old":
        copy.rename(folder)
    lacking = whole - held()
    beam = hall.record(seconds=10)
    hall.launch("storage-1")
    began = time.time()
    wait_for("the files to be back", lambda: held() >= whole - lacking / 100, 120, 0.05)
    record_property("repair_mb_per_s", rate := lacking / 1e6 / (time.time() - began))
    expect.reads_back(hall, beam)
    expect.complete(beam)
    expect.repaired(hall, stored)
    assert rate >= 200


DAMAGE = {
    "removed": lambda path: path.unlink(),
    "cut short": lambda path: path.write_bytes(path.read_bytes()[:10_000]),
    "a pixel changes": flip_a_pixel,
    "its index changes": flip_a_train_id,
}


@pytest.mark.parametrize("damage", DAMAGE.values(), ids=DAMAGE)
def test_verify_names_a_damaged_file_and_repair_restores_it(rig, damage):
    # The scrub is off, so that `verify` is the first to see the damage.
    hall = rig.start(rig.spec(extra_toml="[recovery]\nscrub_mb_per_s = 0"))
    run = hall.record(seconds=4)
    expect.flawless(hall, run)
    damage(victim := hall.stored_files(run.run)[0])
    reply = hall.cli("verify", run.run, as_json=False)
    assert reply.code == 1 and victim.name in reply.text, reply
    expect.reads_back(hall, run)
    expect.repaired(hall, run)
    expect.stored_pixels_right(hall, run)


@pytest.mark.parametrize("damage", DAMAGE.values(), ids=DAMAGE)
def test_fetch_gives_the_right_data_from_a_damaged_run(rig, damage):
    hall = rig.start()
    run = hall.record(seconds=2)
    run.wait()
    damage(hall.stored_files(run.run)[0])
    expect.reads_back(hall, run)


def test_the_scrub_finds_rot_with_nobody_asking(rig):
    hall = rig.start()
    run = hall.record(seconds=2)
    run.wait()
    fetched = run.fetch(hall.folder / "before")

    def right():
        return not judge_run(
            run.history, hall.truth, fetched, hall.stored_files(run.run)
        ).violations

    with faults.paused(hall, *hall.spec.nodes("storage")):
        flip_a_pixel(hall.stored_files(run.run)[0])
        assert not right()
    wait_for("the scrub", right, 120, every_s=1)


def test_fetch_fails_rather_than_give_zeros_when_too_much_is_gone(rig):
    hall = rig.start()
    run = hall.record(seconds=2)
    run.wait()
    faults.kill(hall, *hall.spec.nodes("storage")[:3])
    assert hall.cli("verify", run.run).code == 1
    assert hall.cli("fetch", run.run, hall.folder / "out").code in (1, 3)


def stops_at_once(hall):
    assert hall.cli("run", "stop").ok().took_s < 2


@pytest.mark.parametrize("delay_s", [None, 10], ids=["fails", "takes 10 s"])
def test_nothing_is_acknowledged_while_fsync_is_sick_everywhere(rig, delay_s):
    disk = SickDisk(rig.folder)
    hall = rig.start(wrappers=dict.fromkeys(rig.base.nodes("storage"), disk.wrapper))
    run = hall.record()
    run.await_trigger(run.first + 10)
    with disk.sick(delay_s):
        began = hall.cli.note("fsync is sick")
        sleep_until(began + 5)
        stop = hall.cli("run", "stop")
        assert stop.code == 4 and "in force" in stop.err, stop
        assert run.trigger_of(hall.cli("run", "show", run.run).one()["last_train"]) < began + 6
        sleep_until(ended := began + 9)
    expect.reads_back(hall, run)
    expect.none_saved(run, began, ended)
    expect.repaired(hall, run)


@pytest.mark.parametrize("delay_s", [None, 10], ids=["fails", "takes 10 s"])
def test_a_node_that_answers_but_cannot_fsync_is_treated_as_stalled(rig, delay_s):
    disk = SickDisk(rig.folder)
    hall = rig.start(wrappers={"storage-1": disk.wrapper})
    run = hall.record()
    run.await_trigger(run.first + 10)
    with disk.sick(delay_s):
        began = hall.cli.note("fsync is sick")
        expect.warning(hall, "storage-1", timeout_s=8)
        sleep_until(began + 8)
        stops_at_once(hall)
        expect.reads_back(hall, run)
    expect.complete(run)
    expect.saved_within(run, 5)
    expect.repaired(hall, run)


def on_small_disks(rig, nodes, size_bytes):
    need_privileges()
    disks = [rig.folder / "hall/data" / node for node in nodes]
    for disk in disks:
        rig.stack.enter_context(small_disk(disk, size_bytes))
    return disks


@pytest.mark.parametrize("everywhere", [False, True], ids=["one", "all"])
def test_a_full_disk_makes_no_false_acknowledgement(rig, everywhere):
    nodes = rig.base.nodes("storage") if everywhere else ["storage-1"]
    disks = on_small_disks(rig, nodes, 100_000_000_000)
    hall = rig.start()
    run = hall.record(seconds=60)
    run.await_trigger(run.first + 10)
    with ExitStack() as stack:
        for disk in disks:
            stack.enter_context(filled(disk))
        began = hall.cli.note("disks are full")
        expect.warning(hall, "storage-1")
        sleep_until(began + 5)
        stops_at_once(hall)
        # Whatever was acknowledged without being written dies with the processes.
        faults.kill(hall, *nodes)
    hall.revive(*nodes)
    expect.survives(hall, run)


def test_a_start_is_refused_when_disks_lack_room(rig):
    on_small_disks(rig, rig.base.nodes("storage"), 20_000_000_000)
    hall = rig.start()
    too_many = 1_000_000_000_000 // hall.spec.shape.train_bytes
    reply = hall.cli("run", "start", "--trains", too_many)
    assert reply.code == 3 and "GB" in reply.text, reply
    expect.flawless(hall, hall.record(seconds=1))


def test_run_delete_asks_first_frees_the_run_and_spares_needed_constants(rig):
    hall = rig.start(dark=False)
    dark = hall.take_dark()
    kept = hall.record(seconds=1)
    kept.wait()
    doomed = hall.record(seconds=1)
    doomed.wait()
    assert hall.cli("run", "delete", doomed.run).code != 0
    expect.flawless(hall, doomed)

    hall.take_dark()
    hall.cli("run", "delete", doomed.run, "--yes").ok()
    hall.cli("run", "delete", dark.run, "--yes")
    data = hall.folder / "data"
    wait_for("its files to go", lambda: not glob(f"*/*/r{doomed.run:04}/*", root_dir=data))
    assert hall.cli("fetch", doomed.run, hall.folder / "out").code != 0
    hall.cli("down").ok()
    hall.start()
    expect.flawless(hall, kept)
    expect.flawless(hall, hall.record(seconds=1))
