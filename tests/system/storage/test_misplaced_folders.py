"""Operators' mistakes with storage folders. None may cost a saved train or another hall's byte."""

import hashlib
import itertools
import json
import shutil
import subprocess
from contextlib import contextmanager, suppress

import expect
import pytest
from halls import need_privileges
from stored_halls import ARCHIVES, RUN, TRAINS, spec_in

from trainline_check.rig import faults
from trainline_check.rig.disks import filled, small_disk
from trainline_check.rig.namespaces import own_mounts
from trainline_check.rig.preloads import SickDisk
from trainline_check.rig.processes import processes
from trainline_check.rig.waiting import paths_in, wait_for

PAIRS = [("storage-0", "storage-1"), ("storage-2", "storage-3")]


def contents(folder):
    """Each stored file under a folder, with a hash of its bytes."""
    files = [
        path
        for path in folder.rglob("*")
        if path.is_file() and ("runs" in path.parts or path.name == "identity.json")
    ]
    assert files
    found = {}
    for path in files:
        with suppress(FileNotFoundError):  # A running node renames a file as it seals it.
            found[path.relative_to(folder)] = hashlib.sha256(path.read_bytes()).digest()
    return found


def swap(hall, pairs):
    for pair in pairs:
        one, other = (hall.folders[node] for node in pair)
        one.rename(spare := one.with_name("spare"))
        other.rename(one)
        spare.rename(other)


def remove_labels(folder):
    for label in list(folder.rglob("identity.json")):
        label.unlink()


@contextmanager
def mounted(folder, on):
    """Call `own_mounts` before the hall starts."""
    subprocess.run(["mount", "--bind", folder, on], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", on], check=True)


def recorded(hall, trains):
    run = hall.record("--trains", trains)
    run.wait()
    expect.complete(run)
    expect.repaired(hall, run)
    return run


def stopped_hall(rig, folder, trains):
    """A hall with a dark run and another, which is down."""
    hall = rig.start(rig.spec(storage=4, trains_per_file=8, rate_hz=20), folder=folder)
    run = recorded(hall, trains)
    hall.cli("down").ok()
    return hall, run


def test_swapped_folders_are_served_named_and_left_as_they_are(rig):
    hall, run = stopped_hall(rig, "hall", 160)
    swap(hall, PAIRS)
    before = contents(hall.folder / "data")
    said = hall.cli("up", "--detach", "--no-restart").ok().text
    assert "storage-2 is stalled: its folder belongs to storage-3" in said
    expect.reads_back(hall, run)
    for one, other in PAIRS:
        expect.warning(hall, f"{one}: its folder belongs to {other}")
        expect.warning(hall, f"{other}: its folder belongs to {one}")
    assert hall.cli("run", "start", "--trains", 5).code == 3
    assert contents(hall.folder / "data") == before

    hall.cli("down").ok()
    swap(hall, PAIRS)
    hall.start()
    expect.flawless(hall, run)
    expect.flawless(hall, hall.record("--trains", 10))


def test_folders_whose_labels_are_removed_stay_where_they_are_and_lose_nothing(rig):
    hall, run = stopped_hall(rig, "hall", 160)
    swap(hall, PAIRS)
    for node in hall.spec.nodes("storage"):
        remove_labels(hall.folders[node])
    hall.start()
    expect.repaired(hall, run)
    expect.stored_pixels_right(hall, run)
    faults.kill(hall, "storage-2")
    hall.wipe("storage-2")
    expect.reads_back(hall, run)


def test_a_data_dir_that_is_mounted_under_the_running_hall_is_untouched(rig):
    need_privileges()
    own_mounts()
    hall, run = stopped_hall(rig, "hall", 20)
    data = hall.folder / "data"
    real = data.rename(rig.folder / "real")
    before = contents(real)
    hall.start()
    with mounted(real, on=data):
        # A start that comes before the nodes have noticed is accepted, but nothing is stored.
        hall.cli("run", "start", "--dark", "--trains", 5)
        for node in hall.spec.nodes("storage"):
            expect.warning(hall, f"{node}: its folder belongs to {node} of another hall")
        expect.warning(hall, "control-0: ", "mounted")
        assert hall.cli("run", "start", "--dark", "--trains", 5).code == 3
        assert contents(real) == before

        hall.kill_everything()
        hall.start()
        expect.flawless(hall, run)
        assert hall.record("--trains", 5).run == run.run + 1


@pytest.mark.parametrize("labelled", [True, False], ids=["labelled", "from before labels"])
def test_another_halls_folder_is_untouched_while_the_hall_records_on(rig, labelled):
    need_privileges()
    own_mounts()
    other, _ = stopped_hall(rig, "other", 20)
    theirs = other.folders["storage-1"]
    if not labelled:
        remove_labels(theirs)
    before = contents(theirs)

    hall = rig.start(rig.spec(storage=4, trains_per_file=8))
    with mounted(theirs, on=hall.folders["storage-1"]):
        run = hall.record("--trains", 20)
        expect.reads_back(hall, run)
        expect.complete(run)
        expect.warning(hall, "storage-1: ", "untouched")
        doomed = hall.record("--trains", 5)
        doomed.wait()
        hall.cli("run", "delete", doomed.run, "--yes").ok()
        wait_for("its files to go", lambda: not hall.stored_files(doomed.run))
        assert contents(theirs) == before
    wait_for("its own folder to serve", lambda: "untouched" not in str(expect.warnings(hall)))
    expect.repaired(hall, run)


def test_a_nodes_own_folder_may_be_mounted_late(rig):
    need_privileges()
    own_mounts()
    hall, first = stopped_hall(rig, "hall", 20)
    own = hall.folders["storage-1"].rename(rig.folder / "own")
    hall.start()
    second = recorded(hall, 20)
    with mounted(own, on=hall.folders["storage-1"]):
        expect.warning(hall, "storage-1: its folder was mounted")
        expect.repaired(hall, first)
        expect.repaired(hall, second)
        faults.kill(hall, "storage-2")
        expect.reads_back(hall, second)


def test_another_halls_run_and_file_in_a_nodes_own_folder_outlast_deletion(rig):
    other, _ = stopped_hall(rig, "other", 20)
    hall, run = stopped_hall(rig, "hall", 20)
    name = f"runs/r{run.run:04}"
    folder, file = hall.folders["storage-0"] / name, hall.stored_files(run.run)[-1]
    shutil.rmtree(folder)
    shutil.copytree(other.folders["storage-0"] / name, folder)
    shutil.copy(other.folder / file.relative_to(hall.folder), file)
    before = contents(folder), file.read_bytes()

    hall.start()
    expect.warning(hall, f"storage-0: its folder {name} belongs to another hall")
    assert (
        f"{file.name} is a file of another run" in hall.cli("verify", run.run, as_json=False).text
    )
    hall.cli("run", "delete", run.run, "--yes").ok()
    wait_for("the run to go", lambda: hall.stored_files(run.run, ["storage-0"]) == [file])
    expect.flawless(hall, hall.record("--trains", 10))
    assert (contents(folder), file.read_bytes()) == before


def test_labels_say_whose_each_folder_is_and_a_damaged_one_is_written_again(rig):
    hall, run = stopped_hall(rig, "hall", 10)
    disks = {node: hall.folders[node] / "identity.json" for node in hall.spec.nodes("storage")}
    labels = {node: json.loads(path.read_text()) for node, path in disks.items()}
    assert [label["node"] for label in labels.values()] == list(disks)
    assert len({label["disk"] for label in labels.values()}) == len(disks)
    (identity,) = {label["hall"] for label in labels.values()}
    of_run = hall.folders["storage-1"] / f"runs/r{run.run:04}/identity.json"
    intact = of_run.read_text()
    for path in (disks["storage-1"], of_run):
        path.write_text(path.read_text().replace(identity, identity[::-1]))

    hall.start()
    expect.flawless(hall, run)
    assert hall.cli.status()["storage-1"]["folder"]["hall"] == identity
    assert of_run.read_text() == intact


def test_fetch_replaces_no_file_of_another_halls_run_of_the_same_number(rig):
    other = rig.start(folder="other")
    theirs = recorded(other, 5).fetch(rig.folder / "runs")
    before = contents(theirs)
    other.cli("down").ok()

    hall = rig.start()
    reply = hall.cli("fetch", recorded(hall, 5).run, theirs)
    assert reply.code == 2 and "not part of run" in reply.text, reply
    assert contents(theirs) == before


def test_a_fetch_that_fills_its_disk_leaves_the_earlier_copy_whole(rig):
    need_privileges()
    rig.stack.enter_context(small_disk(disk := rig.folder / "runs", 1 << 30))
    hall = rig.start()
    run = recorded(hall, 20)
    # A whole copy would be kept as it is. One that lacks a file has to be written again.
    max(run.fetch(disk / "copy").glob("CORR-*.h5")).unlink()
    before = contents(disk / "copy")
    with filled(disk):
        reply = hall.cli("fetch", run.run, disk / "copy")
    assert reply.code == 1 and "No space left" in reply.text, reply
    assert contents(disk / "copy") == before


def released_hall(rig, **options):
    """The hall that 0.1.0 stored, and the folders of its storage nodes. It is not started yet."""
    shutil.unpack_archive(ARCHIVES / "0.1.0.tar.xz", folder := rig.folder / "hall")
    hall = rig.configure(spec_in(folder), **options)
    hall.folders |= {node: folder / "data" / node for node in hall.spec.nodes("storage")}
    return hall


def labels_in(folder):
    return len(paths_in(folder, "**/identity.json"))


def verifies(hall, run):
    return hall.cli("verify", run).code == 0


def test_a_released_hall_gains_labels_through_a_crash_at_each_step_and_is_then_protected(rig):
    disk = SickDisk(rig.folder)
    hall = released_hall(rig, wrappers={"storage-0": disk.wrapper})
    folder = hall.folders["storage-0"]
    released = shutil.copytree(folder, rig.folder / "released")
    hall.revive(*(node for node in hall.spec.nodes() if node != "storage-0"))

    # The disk's label, and one for each of the two runs.
    written = set()
    for step in itertools.count(1):
        with disk.fatal(step):
            hall.launch("storage-0")
            wait_for("the crash", lambda: all(p.pid != hall.pids["storage-0"] for p in processes()))
        written.add(labels_in(folder))
        hall.revive("storage-0")
        assert labels_in(folder) == 3
        # The released folder never had the spare copy that the hall may have given it since.
        spare = "storage-0/runs/r0001/constants01.sealed is gone or damaged"
        assert set(json.loads(hall.cli("verify", RUN).out)["problems"]) <= {spare}
        wait_for("the spare copy", lambda: verifies(hall, RUN))
        assert contents(released).items() <= contents(folder).items()
        if 3 in written:
            break
        faults.kill(hall, "storage-0")
        shutil.rmtree(folder)
        shutil.copytree(released, folder)
    assert written == {0, 1, 2, 3}

    swap(hall, PAIRS[:1])
    expect.warning(hall, "storage-0: its folder belongs to storage-1")
    hall.cli("fetch", RUN, rig.folder / "fetched").ok()


def test_released_folders_that_are_swapped_before_their_first_start_lose_nothing(rig):
    hall = released_hall(rig)
    homes = {node: sorted(it.rglob("*.h5")) for node, it in hall.folders.items()}
    swap(hall, [("storage-0", "storage-1"), ("storage-1", "storage-2")])
    hall.start()
    wait_for(
        "each file to be home",
        lambda: all(paths_in(hall.folders[node], "**/*.h5") == it for node, it in homes.items()),
    )
    wait_for("the run to be safe", lambda: verifies(hall, RUN))
    assert hall.cli("verify", RUN).one()["trains"] == TRAINS
