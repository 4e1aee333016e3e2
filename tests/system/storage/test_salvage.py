"""Trains that are readable must be kept: past a bad sector, without parity, in a huge range."""

import errno
import struct
import time
from collections import defaultdict

import expect
import h5py
import pytest

from trainline_check.judge.run_file import read_index
from trainline_check.rig import faults
from trainline_check.rig.preloads import BadSector
from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("error", ["ENODATA", "EILSEQ", "EIO"])
def test_a_bad_sector_costs_one_piece_which_is_rebuilt(rig, error):
    disk = BadSector(rig.folder)
    spec = rig.spec(extra_toml="[recovery]\nscrub_mb_per_s = 0")
    hall = rig.start(spec, wrappers={"storage-1": disk.wrapper})
    run = hall.record("--trains", spec.trains_per_file)
    run.wait()
    expect.repaired(hall, run)
    stored = hall.stored_files(run.run)
    victim = next(path for path in stored if hall.folders["storage-1"] in path.parents)
    with h5py.File(victim, "r") as file:
        frames = file[read_index(victim)[0].dataset].id
        middle = frames.get_chunk_info(spec.shape.frames * 3 + spec.shape.frames // 2)
    piece_bytes = victim.stat().st_size / spec.trains_per_file

    def repaired_bytes():
        return hall.cli.status()["storage-1"]["repaired_bytes"]

    before = repaired_bytes()
    disk.spoil(victim, middle.byte_offset, getattr(errno, error))
    reply = hall.cli("verify", run.run, as_json=False)
    assert reply.code == 1 and [p for p in stored if p.name in reply.text] == [victim], reply
    expect.repaired(hall, run)
    assert 0 < wait_for("the count", lambda: repaired_bytes() - before) < 2 * piece_bytes
    expect.stored_pixels_right(hall, run)


def trains_with_every_module(hall, run):
    """As the record headers in the open files say (src/drivers/files/README.md)."""
    modules = defaultdict(set)
    for log in (hall.folder / "data").glob(f"storage-*/runs/r{run.run:04}/module*.log"):
        for record in log.read_bytes().split(b"TLRECORD")[1:]:
            train, attempt, _, module = struct.unpack_from("<QQBB", record, 20)
            modules[train, attempt].add(module)
    return {train for (train, _), held in modules.items() if len(held) == hall.spec.shape.modules}


def crash_before_parity(hall):
    """Leaves the hall down, with every module of a run on disk, but no parity and few verdicts."""
    run = hall.record("--trains", 20)
    run.await_trigger(run.first)
    with faults.paused(hall, *hall.spec.nodes("control")):
        wait_for("all trains to be stored", lambda: len(trains_with_every_module(hall, run)) == 20)
        faults.kill(hall, *hall.spec.nodes("builder", "frontend"))
        faults.kill(hall, *hall.spec.nodes("storage"))
    faults.kill(hall, *hall.spec.nodes("control"))
    for parity in (hall.folder / "data").glob(f"storage-*/runs/r{run.run:04}/parity*"):
        parity.unlink()
    return run


def test_a_train_whose_builder_died_before_its_parity_gets_parity_and_is_saved(rig):
    hall = rig.start(rig.spec(trains_per_file=256))
    storage, others = hall.spec.nodes("storage"), hall.spec.nodes("builder", "frontend")
    run = hall.record("--trains", 40)
    run.await_trigger(run.first)
    with faults.paused(hall, *hall.spec.nodes("control")):
        wait_for("all trains to be stored", lambda: len(trains_with_every_module(hall, run)) == 40)
        # No copy is left in memory, and the disks are as if no parity had reached them.
        faults.kill(hall, *others)
        faults.kill(hall, *storage)
        for parity in (hall.folder / "data").glob(f"storage-*/runs/r{run.run:04}/parity*"):
            parity.unlink()
        hall.launch(*storage)
    expect.survives(hall, run)

    faults.kill(hall, "storage-1")
    hall.wipe("storage-1")
    expect.reads_back(hall, run)


def test_trains_wait_for_a_late_node_that_has_one_of_their_modules(rig):
    hall = rig.start(rig.spec(trains_per_file=256, extra_toml="[recovery]\npatience_s = 120"))
    run = crash_before_parity(hall)
    hall.launch(*(node for node in hall.spec.nodes() if node != "storage-1"))
    run.finishes_by(time.time() + 15)
    hall.revive("storage-1")
    expect.reads_back(hall, run)
    expect.repaired(hall, run)
    expect.complete(run)


# With 2 storage nodes, each has a piece of every train for each module: its own or parity.
@pytest.mark.parametrize(
    "modules, trains",
    [(16, 1100), pytest.param(32, 16384, marks=pytest.mark.hall_only)],
    ids=["two pages", "24 MB"],
)
def test_a_range_whose_listing_outgrows_a_message_is_fetched(rig, modules, trains):
    spec = rig.spec(
        modules=modules,
        frames=1,
        rows=8,
        cols=8,
        storage=2,
        builders=4,
        rate_hz=100,
        buffer_s=10,
        trains_per_file=16384,
    )
    hall = rig.start(spec, dark=False)
    run = hall.record("--trains", trains, "--processing", "raw")
    run.wait(timeout_s=600)
    expect.flawless(hall, run)
