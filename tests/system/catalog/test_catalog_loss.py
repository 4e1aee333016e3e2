"""Control nodes lose their disks or get old ones, and no run, verdict or number is forgotten."""

import json
import shutil

import device_halls
import expect
import h5py
import numpy as np
import pytest
from stored_halls import ARCHIVES, RUN, account, spec_in

from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, wait_for

RECORDED_MOTOR = f'[[devices]]\nname = "{device_halls.MOTOR}"\nclass = "motor"\nrecord = true'
# As release 0.1.0 wrote it, for entry 9 of writer 7.
CATALOG_MARK = bytes.fromhex("070000000000000009000000000000000f2f8b9c")


def listed(hall):
    return [line["run"] for line in hall.cli("run", "list").lines()]


def back_up(hall, *nodes):
    with faults.paused(hall, *nodes):
        for node in nodes:
            shutil.copytree(hall.folders[node], hall.folder / f"old-{node}")
    hall.await_up(nodes)


def put_back(hall, *nodes):
    for node in nodes:
        hall.wipe(node)
        shutil.copytree(hall.folder / f"old-{node}", hall.folders[node])


def lose_all_control_disks(hall):
    hall.kill_everything()
    for node in hall.spec.nodes("control"):
        hall.wipe(node)


def datasets(folder):
    found = {}

    def note(name, item):
        if isinstance(item, h5py.Dataset) and not name.startswith("METADATA"):
            found[item.file.filename.removeprefix(str(folder)), name] = item[()]

    for path in folder.rglob("*.h5"):
        with h5py.File(path) as file:
            file.visititems(note)
    return found


def test_every_run_comes_back_from_the_storage_disks_alone(rig):
    hall, _ = device_halls.start(rig, RECORDED_MOTOR)
    hall.take_dark()
    kept = hall.record(seconds=1)
    kept.wait()
    deleted = hall.record(seconds=0.3)
    deleted.wait()
    hall.cli("run", "delete", deleted.run, "--yes").ok()
    folders = [
        hall.folders[node] / f"runs/r{deleted.run:04}" for node in hall.spec.nodes("storage")
    ]
    wait_for("the run's files to go", lambda: not any(paths_in(it, "*.h5") for it in folders))
    runs = hall.cli("run", "list").lines()
    before = datasets(kept.fetch(rig.folder / "before"))
    assert any(device_halls.MOTOR in name for _, name in before)

    lose_all_control_disks(hall)
    hall.start()
    for _ in range(2):
        assert hall.cli("recover").one() == {"runs": 2, "newest_run": deleted.run}
        assert hall.cli("run", "list").lines() == runs
    np.testing.assert_equal(datasets(kept.fetch(rig.folder / "after")), before)

    run = hall.record(seconds=1)
    assert (run.run, run.history.started["dark_run"]) == (deleted.run + 1, 1)
    expect.flawless(hall, run)
    expect.flawless(hall, kept)


@pytest.mark.parametrize("lost", [2, 3])
def test_control_disks_are_lost_during_a_run_and_no_train_is(rig, lost):
    hall = rig.start()
    victims = hall.spec.nodes("control")[:lost]
    run = hall.record(seconds=4)
    run.await_trigger(run.first + 15)
    faults.kill(hall, *victims)
    for node in victims:
        hall.wipe(node)
    hall.revive(*victims)
    expect.flawless(hall, run)
    expect.flawless(hall, hall.record(seconds=1))


@pytest.mark.parametrize("knowing_node", ["stays-up", "is-late"])
def test_an_old_disk_and_a_stale_one_do_not_make_the_hall_forget_a_run(rig, knowing_node):
    hall = rig.start()
    back_up(hall, "control-0")
    faults.kill(hall, "control-1")
    hall.leader()
    run = hall.record(seconds=1)
    run.wait()

    faults.kill(hall, "control-0", *["control-2"] * (knowing_node == "is-late"))
    put_back(hall, "control-0")
    hall.launch("control-0", "control-1")
    first_answer = wait_for("an answer", lambda: hall.cli("run", "list").out, 90)
    assert [json.loads(line)["run"] for line in first_answer.splitlines()] == [1, run.run]
    hall.revive("control-2")
    hall.await_up()
    expect.flawless(hall, run)
    expect.flawless(hall, hall.record(seconds=1))


def test_a_control_nodes_own_copy_counts_when_storage_has_none(rig):
    hall = rig.start()
    back_up(hall, "control-0", "control-1")
    run = hall.record(seconds=1)
    run.wait()
    hall.kill_everything()
    put_back(hall, "control-0", "control-1")
    for node in hall.spec.nodes("storage"):
        next(hall.folders[node].glob("catalog-*")).unlink()
    shutil.rmtree(hall.folders["control-2"] / "etcd")
    hall.start()
    expect.flawless(hall, run)


def test_old_control_disks_are_not_served_until_storage_has_testified(rig):
    hall = rig.start()
    control, storage = hall.spec.nodes("control"), hall.spec.nodes("storage")
    back_up(hall, *control)
    run = hall.record(seconds=1)
    run.wait()
    hall.kill_everything()
    put_back(hall, *control)

    hall.revive(*control)
    refusal = hall.cli("run", "start")
    assert refusal.code == 3 and "storage-0" in refusal.text, refusal
    hall.launch(*storage[:2])
    expect.warning(hall, "is not served until", "trainline recover --without", timeout_s=30)
    hall.revive(*storage[2:-1])
    assert hall.cli("recover").one() == {"runs": 2, "newest_run": run.run}
    hall.start()
    expect.flawless(hall, run)
    expect.flawless(hall, hall.record(seconds=1))


@pytest.mark.parametrize(
    ("dead", "control_disks"), [("control-0", "kept"), ("storage-1", "kept"), ("storage-1", "lost")]
)
def test_the_hall_restarts_unattended_with_one_node_dead(rig, dead, control_disks):
    hall = rig.start()
    run = hall.record(seconds=1)
    run.wait()
    if control_disks == "lost":
        lose_all_control_disks(hall)
    hall.kill_everything()
    others = [node for node in hall.spec.nodes() if node != dead]
    hall.launch(*others)
    hall.await_up(others)
    assert listed(hall) == [1, run.run]
    for each in (run, hall.record(seconds=1)):
        expect.reads_back(hall, each)
        expect.complete(each)


def test_a_hall_of_the_first_release_can_be_recovered_once_it_has_started(rig):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / "0.1.0.tar.xz", folder)
    hall = rig.start(spec_in(folder), dark=False)
    before = account(hall)
    storage = [hall.folders[node] for node in hall.spec.nodes("storage")]
    wait_for("the copies", lambda: all(list(it.glob("catalog-" + "?" * 16)) for it in storage))

    lose_all_control_disks(hall)
    hall.start()
    assert account(hall) == before
    hall.cli("verify", RUN).ok()
    assert hall.record("--trains", 2).run == RUN + 1


@pytest.mark.parametrize("marks", ["kept", "removed"])
def test_runs_that_no_catalog_knows_are_neither_erased_nor_their_numbers_used(rig, marks):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / "0.1.0.tar.xz", folder)
    shutil.rmtree(folder / "data/control-0")
    for node in folder.glob("data/storage-*") if marks == "kept" else ():
        (node / "catalog-mark").write_bytes(CATALOG_MARK)
    stored = {path: path.read_bytes() for path in folder.glob("data/storage-*/runs/*/*")}
    hall = rig.configure(spec_in(folder))
    hall.launch(*hall.spec.nodes())
    expect.warning(hall, "no copy of the catalog", "trainline recover", timeout_s=60)
    recovery = hall.cli("recover")

    if marks == "kept":
        assert recovery.one() == {"runs": 0, "newest_run": RUN}
        hall.await_up()
        run = hall.record("--trains", 5)
        assert run.run == RUN + 1
        expect.flawless(hall, run)
    else:
        assert recovery.code == 4 and "in force" in recovery.err, recovery
        expect.warning(hall, "storage-0", "left untouched")
    assert {path: path.read_bytes() for path in stored} == stored
